# Apply in a catch-up and in a market crash

## Problem

In the [fifth round](whole-book-with-packs.md#what-stands-in-the-way-now) of the whole book, the leader's crash cost 10 s of 41, because the returning replica applied 98,000 claims a second. Its apply thread computed for 62% of
the time, and waited 11% for the previous commit and 8% for a processor. Compactions took 22% of the process, and rereading the headers 13%. In a market crash, apply took 60 to 90 µs for each refutation.

## Reproduction

`BenchmarkApply` had shown neither problem. Its log had no duplicate refutations, and it paused between ticks. A real log has them, because watchers race: about 15% of a crash's entries.
It now has the cases `market-crash` and `catch-up`.

For the whole process, I wrote a state of 1.2M claims and 2M accounts, and a Raft log of 900,000 further committed claims, and started `bcr node` on them. That has no network, packs or headers.
My first such log was wrong: its packs named another term, so apply refused every claim with members. I noticed `apierror.New` in the profile, and discarded those times.

Its trace showed the cluster's waits. A duplicate refutation reads the settlements, and a tick the deadlines. If the previous transaction had changed that table, the read waited for its whole commit, which
first writes a wallet node for each claim. The start of each fold of the address table waited likewise.

All figures are from 4 cores of a shared machine at a load average of 35 to 75, and list every run of a series, in which the versions alternated. Equal runs differ by up to 30%.

## Catch-up

| Version, each with the changes above it | Thousand claims a second | CPU time of the process, s |
|---|---|---|
| Before | 148, 146, 150 | 17.6, 18.6, 18.5 |
| A read repeats the previous commit's writes beneath its own, and a fold waits on its own goroutine | 156, 165, 138 | 17.8, 17.8, 19.7 |
| Compactions pause | 161, 164, 155 | **14.8, 14.8, 15.7** |
| Verification ahead of apply, a smaller set of recent ids, and a get for a duplicate | 152, 171, 200 | 15.0, 15.5, 13.2 |
| A second series: before | 149, 170, 120 | 18.6, 16.6, 23.7 |
| The same: all of the above, and the fourth row of the next table | 161, 169, 178 | 17.0, 16.5, 15.4 |

The mean rose from 147,000 to 172,000, and only the pause's CPU time is clear of the noise by itself. The thread was already busy for over 80% of the time here, so the cluster may gain more.

The pause blocks a compaction when it creates a file, since Pebble's default scheduler cannot be told to wait. It recognizes a catch-up by the size of a batch, and ends at 32 sublevels. It moves that work to the time after the catch-up.
It also made apply's seeks dearer: those for duplicates rose from 0.07 to 0.29 s of 4.5, though the two profiles had different logs. Hence the get, which stops at the first level that has the key.

## Headers

The scan at a start only finds holes early, because [each lookup verifies its entry](header-table.md). A chunk whose first and last entries are valid now counts as present, and one goroutine scans such chunks once the log
has caught up. It also reads into a small buffer, where each chunk had allocated 720 kB. A gateway has no log, and scans at once.

| 40M headers, warm cache, three runs | Before | After |
|---|---|---|
| CPU time during the catch-up, s | 3.0 to 3.7 | **0.04 to 0.05** |
| CPU time of the whole scan, s | 3.0 to 3.7 | 2.0 |
| Its wall time, s | 1.0 to 1.3 | 1.6 |

A stored watermark of verified headers would have needed syncs, and would never find later damage.

## Market crash

`go test ./internal/registry -run '^$' -bench 'Apply$/market' -benchtime 1x -retained 0 -measured 200000 -wallets 100000`, in µs a claim. A claim has 0.6 refutations, a quarter of them twice.

| Version, in batches of 50 | Serial | Wall |
|---|---|---|
| Before | 15.8, 16.3, 13.2 | 25.5, 26.7, 20.8 |
| No wait for the commit | 15.9, 15.8, 14.1 | **17.2, 17.4, 16.5** |
| Another goroutine decodes and hashes the proofs | 13.1, 13.8, 12.9 | 14.5, 15.3, 15.4 |
| The get, and the smaller set of ids | 12.2, 13.6, 14.0 | 13.1, 14.6, 15.4 |
| A second series: the same | 14.1, 13.8, 14.1 | 15.1, 14.9, 18.0 |
| That goroutine also finds the claim and checks its members, and a get searches the buffer without indexing it | 10.6, 14.0, 13.4 | 11.6, 19.7, 14.8 |

A profile from separate machines then showed batches of 300 claims, so the benchmark has 250 now:

| Version | Serial | Wall | Background |
|---|---|---|---|
| Before | 15.1, 14.0, 14.5 | 21.9, 20.9, 21.3 | 16.6 to 17.7 |
| No wait for the commit | 14.4, 15.6, 14.3 | 14.9, 16.6, 14.9 | 16.4 to 18.3 |
| All of the above | 10.2, 12.2, 11.1 | **10.8, 13.2, 12.6** | 20.9 to 23.9 |

A refutation with its share of the seals and duplicates thus takes 18 to 22 µs, against 35 to 37. The writer still overtakes the verifier for about half of the proofs.

The writer never waits for the verifier, so a slow one costs nothing but CPU time. Trusting the proposer's verification would have been cheaper still, but one replica's bug could then take a bond.

## Rejected, or not built

| Option | Result |
|---|---|
| Each core faults in its own part of the address cache at a start (225c06ea) | Opening it took 1.7, 1.3, 1.2 and 1.1 s without, and 1.2, 1.2, 1.2 and 2.0 s with. I had guessed that several cores clear the same huge page. |
| Huge pages for the whole Go heap, through one large advised allocation that is freed | Page faults fell from 680,000 to 290,000, but the catch-up stayed at 157,000 to 170,000 a second against 164,000, in two runs. |
| Two verifier goroutines (af1a2fcb) | Serial 10.7, 10.3 and 9.5 µs against 10.3, 10.9 and 10.9, for more background: within the noise on 4 cores |
| `maphash.Bytes` for addresses | 20 ns against 26, eight times a claim: 1% |
| Building the map of the genesis balances while the state opens | Not built. By a timeline it would save 0.8 s of the start, which is under 1% of the book's time, and three packages would share a half-filled genesis. |

## What stands in the way

- **The start is unchanged.** With 2M accounts it was 1.9 s for the genesis file and 1.9 s for the address cache, mostly first writes to pages. Replay is not part of it: that follows, and is 7% of the backlog.
- **A seal's serial profile is flat,** at 5 µs here in a new process. The next step would be to divide the rows among threads.
- **A refutation writes five keys,** two of them at random positions, so the commit and the compactions cost about as much as apply.
- The sweep feed reads every seal during a catch-up, for 5% of the process.
- **No gain is confirmed on separate machines.** One market crash there had the first change only. Apply took 10.8 to 19.0 s on its replicas, against 7.6 to 15.8 s in an earlier run whose hosts withheld other shares.
