# The cost of a watcher's count

## Problem

300 watchers with local indexes used 690 to 1,100 µs of CPU time for a claim, against a roofline of 60 and a target of 120. An index server used 8.6 µs for each claim and
watcher, against a target of 1. In a process of 100 watchers at 6,000 claims a second, a check took 2.85 µs, of which 62% was the index's count.

That process flatters the old design. A backup trusted a page's checksum for 200 ms, which helps only if other watchers of the same process have just read the page.
A watcher in a process of its own verified nearly every page that it read.

## Options

`BenchmarkBackupCheck` is one backup that counts the standard mix on the `medium` chain. `BenchmarkServedCheck` is a server that 100 watchers ask about the same claims in different batches,
and checks every count. CPU time in µs for a check; three alternating runs on one core of a machine at a load average of 50 to 300.

| Variant | One backup | Server |
|---|---|---|
| a05afb7 | 1.75, 1.54, 1.64 | 5.98, 5.51, 5.56 |
| A filter of each plan's owners; every page verified, no count shared | 2.29, 1.97, 2.30 | 4.17, 3.72, 3.92 |
| No such filter; a bitmap of the pages verified in the last minute, and counts shared in the server | 0.99, 0.80, 0.86 | 1.45, 1.18, 1.26 |
| **All three** | 0.61, 0.61, 0.90 | 1.29, 1.25, 1.44 |

With every page verified, a05afb7 took 4.7 µs for the backup's count (one run), so the filter by itself about halves a designated watcher's. It gains nothing in a server that shares counts:
there each empty claim is looked up once, which pays for too little of the scan.

**The filter.** The prototype built a Bloom filter of the wallets with a liquidation from the simulated chain's list of wallets. An index has no such list: it maps an address to its keys, so the
filter takes a scan of every record. The options for when to scan:

| Option | Result |
|---|---|
| At build time, for the built-in policy | Not built. It changes the format, and ties the index to one version of one policy. |
| In a background goroutine, at a filter's first use | Not built. Any claim with a new filter would cost every watcher a scan of 17.6 GB, and the goroutine could outlive the mapping. |
| Inside the queries, one slot for each lookup that finds nothing | The scan had not ended after 3.4M empty lookups on the `medium` chain. A slot took 0.26 µs, about a third of a lookup. |
| **The same, with four slots** | Chosen. The scan at most doubles the cost of those lookups, and stops early for a filter that most wallets match. |

One watcher therefore needs millions of empty claims before the filter exists, which is more than one book on the full chain. The bitmap is the gain that an independent watcher gets at once.

**The bitmap** replaces a table of 65,536 timestamps, which held 1.5% of the full index's pages. A backup without a key can now miss damage for a minute. Assigned and designated watchers
still verify each page after they have read it.

**Shared counts** are kept for each segment, so coverage, suspension and checkpoints are still checked for every request, and a count is stored only after its pages were verified.
I did not share them between the watchers of one process. That would meet the target in the harness, and help no real watcher, each of which has its own machine.

## The whole process

The whole process gained far less than its count. At 6,000 claims a second, 300 watchers went from 5.38 to 4.61 cores (one run each, with the scan unfinished). On a quiet machine, `end-to-end` has them at
730 to 790 µs for a claim, against 1,240 to 1,310 at a05afb7, but a higher rate spreads the cost of each message over more claims. The 30% of the claims that have members still need
their lookups and ranks, and decoding, copying and waking cost about as much again.

**The harness counted every claim twice.** Since e95b64f7 it had added its own `--index` to the one that devnet passes, so each watcher mapped the same directory twice. No profile showed it; the process's
command line did. Every figure for the harness's watchers from then through a05afb7 includes it, and so do those above. Removing it corrects the measurement, and speeds up no real watcher. It also left
the `lossy_index` watchers of `watchers-faulty.json` a correct first index. I first guessed that it explained most of the gap to the benchmark. It explains about a quarter of the process's time.

The table replays a recorded feed of `standard.json` on the `medium` chain to 100 backups in one process, without HTTP: 1,000 claims every 120 ms, measured over the last 60% of 70,000 claims. At a load average
of 85 to 450, consecutive runs of one binary differed by 25%, so each pair ran at the same time on the same four cores. Five variants at once saturated the cores, and measured nothing. CPU time in ns for a check:

| Change | Before | After | Kept |
|---|---|---|---|
| One mapping of the index, not two | 1,160, 1,226, 1,008 | 890, 882, 723 | yes |
| A message is decoded once unless it has to wait, and its claims are filled in place | 852, 769, 819 | 834, 714, 769 | yes |
| A count's checkpoint is matched by address, and no result is copied | 791, 719, 767 | 744, 706, 700 | yes |
| Owner filters are probed without branches, and a segment visits only the scopes that pass | 774, 738, 696 | 766, 728, 661 | yes |
| Those three together | 907, 972, 921 | 814, 917, 834 | |
| 2 MiB of heap ballast for each watcher: 2 collections in place of 31 | 962, 772, 745 | 900, 737, 704 | yes |
| Counts of 128 claims, so that the buffers stay in the L2 cache (836e3e5b) | 886, 865, 867 | 889, 884, 870 | no |
| One lasting worker goroutine, whose stack need not grow for each count (a53a14e0) | 727, 747, 779 | 718, 743, 767 | no |

In the harness, with one replica, 150 watchers in three processes and 3,000 claims a second, all kept changes took a check from 2,326, 2,105 and 1,917 ns to 1,316, 1,427 and 1,333, in alternating runs.
The ballast raised the three heaps from 89 to 247 MiB to about 650. Their resident memory fell from 3.2 to 2.0 GiB, which counted the second mapping.

## What remains

The target of 0.4 µs for a check is missed. In one of those processes, the index's count is 55%, which is 0.7 µs by itself. Most of that is the lookups and ranks of the 30% of the claims that have members,
each a chain of cache and TLB misses. Receiving the feed is 15%, refuting 8%, and decoding 4%. Only a count that reads fewer cache lines, which needs another segment format, or counts shared between
watchers would reach the target.

**The replicas' side** has no large part outside apply and the seal path, so I changed nothing there. These are shares of five replicas' profiles:

| Part | `end-to-end` with 6 watchers, at 800 claims a second on four busy cores | Separate machines, with TLS |
|---|---|---|
| Peer connections | 18% | 7% |
| HTTP handlers' goroutines, with admission and what they call | 15% | 12% |
| Of those, the sweep feed | under 2% | 3.5% |
| Allocation | 10% | 7% |
| Scheduler | 9% | 6% |
| Upkeep of the proven set | 6% | |

A feed message above 4 KiB passes through two buffers of `net/http`, which should take up to three writes. I estimate that one write would save under 1% of the replicas' time, and did not build it.

**A starved process may not recover.** With 300 watchers, five replicas and the source on four busy cores, the watchers were still timing out a minute after the load had ended, without TLS. The first message of a stream
has a fixed timeout of 1 s and a call one of 750 ms, and each timeout costs a new connection. I infer that these attempts keep the run queue long, but have no profile of it. A longer backoff would delay the sweep
after a real outage, so it stays a known issue.

## The book's watchers

The whole book had 300 watchers at 430 to 530 µs a claim on one machine, and at 854 on separate ones: 1.4 to 2.8 µs a check, against a target of 0.4.
`BenchmarkSweep` in `harness/fullbook` replays a book to one process of backups without HTTP, and is silent for 2 s in the middle. Its chain here has 1M blocks and 50,000 wallets, so that a record is as
large as on the full chain. All figures are CPU time on a virtual machine that seven other jobs shared, without hardware counters. Variants ran at the same time on the same cores.

| Part of a check, ns | Roofline | Before | How the roofline is counted |
|---|---|---|---|
| Finding the groups of a claim with members (30% of the claims) | 60 | 370 | Five dependent cache lines, and 4.3 groups |
| Their 8.6 ranks | 40 | 300 | 15 ns each |
| Their tags | 15 | 85 | Two dense groups |
| Coverage, hash and owner filter | 25 | 130 | One cache line |
| Decoding the records | 20 | 90 | Seven varints |
| Scopes, results, tasks and the scheduler | 40 | 215 | 200 bytes written, and three wakeups a message |
| Sum | 200 | 1,190 | |

### Repeated counts were the largest part, and no benchmark had them

The replay took 1.2 µs, and a profile of a real cluster on saturated cores 7.4. Only a fifth of that profile was in first counts of backups. Each block gives the index a new checkpoint, which
must be [compared](../docs/watcher.md#which-chain-is-counted) with the registry's: a linearizable read and a header proof. A count waited 10 ms for that. All its exact claims were then counted again after a backoff, with a
checksum of every page, and with two allocations each. On an idle cluster the comparison takes less than 10 ms, so the cost appeared only under load, and added to it.

Exact claims now wait for the comparison in a task of their own, for up to 1 s, and are counted again only if it does not prove them. A backup's repeated count trusts checksums as its first one does.
With a comparison of 400 ms, a designated watcher counts 101 claims 101 times in place of 701. In one run each of 240 watchers at 4,000 claims a second on four saturated cores, a check fell from 7.4 to 1.07 µs.

That gain needs a slow comparison. On a quiet machine of 32 cores, `end-to-end` for 21 s is not saturated enough: the watchers took 400, 386 and 421 µs a claim before this change, and 400, 403 and 402 after it.

I first meant to let the count itself wait longer. That delays its false claims, and a source that hangs would stop a backup for that long in every block.

A checker also remembered one proven checkpoint, by address. Each shard of an index has its own, so with eight shards most claims took the slow path. It now remembers all. That gain is not measured.

### A process that never recovered

To measure those changes under saturation, I ran a book of 50,000 claims with 300 watchers, three replicas and 2,048 borrowers on four cores that other jobs also used. Each process of 100 watchers had one processor.
Two of them were still recounting six minutes later. A comparison had timed out, each watcher ran up to four repeated counts, and every later comparison timed out in the run queue behind those 400 goroutines.

| Each after the previous one | Load average | Watchers' µs a claim | Refutation: median; slowest, s | Largest lag, s |
|---|---|---|---|---|
| Before this section's and the earlier changes | Not noted | 1,805 | 0.73; 4.1 | 53 |
| With the earlier changes | 89 | Did not end | | |
| A backup's repeated count needs a background slot | 50; 34 rising to 197; 197 | 625; no end in 150 s; 753 | 0.50, 0.54; 1.6, 2.4 | 13; 27 |
| A count yields the processor once it has its slot | 132; 181 | 520; 409 | 0.18, 0.19; 1.0, 0.9 | 11; 10 |

The slot alone did not suffice. Go runs the receiver of a channel next, and takes only every 61st goroutine from the queue in which those with I/O wait, so calls still timed out. That is inferred from the scheduler's rules.
With the yield, no watcher logged a timeout. Every run still failed the limit of 5 s on the lag, on a machine that was overloaded several times.

### The count

Counting the same 3,000 claims repeatedly was only 8% faster than counting 50,000, so here instructions set the time, and not memory. The earlier guess of cache misses was wrong for a process of many watchers.

| Change, each after the previous one | ns for a count of the book | Kept |
|---|---|---|
| Before | 601 | |
| A list is laid out once and in place, not three times for each rank. A short one is prefetched and tracked whole. The last two low values are compared without a branch. | 487 | yes |
| A key range is one candidate, not one for each key that passes. A finished bisection leaves the batch. | 448 | yes |
| No tags are read for an empty part of a group | 437 | yes |
| A rank skips three words of buckets without a branch: in a chain; in parallel | 432; 415, against 413 | no |
| `GOAMD64=v3`, after the first change | 584 against 583 (medians of a slower period) | no |
| Varints of the feed are decoded without a branch on their length | 84 ns a record, against about 50 | no |
| They are read in one call for each record, with a branch for those of one byte | 35, 42 and 32 ns a record, against 54, 57 and 53 | yes |

With those three and one decoding for each message of a burst, the replay of 60,000 claims a second to 20 watchers took 844, 839 and 911 ns a check, against 1,025, 1,053 and 1,129.

**It also found a cliff.** After the 2 s of silence, the backlog exceeded `maxBackupWeight`, because a packed claim of about 40 bytes weighed 128. The watchers deferred claims, and were 3.7, 5.1 and 4.5 s behind.
At a weight of 48 they were 2.2, 2.2 and 2.4 s behind, of which 2 s are the silence, on about one core for all 20.

### The index server

Its cache was a Go map for each large segment. A lookup took 400 ns, and each request still searched the small segments and verified their pages. The reader now keeps whole counts until its segments change, in a ring
in the order of their first request, which the other watchers then read sequentially. `BenchmarkServedCheck` fell from 1.46, 1.37 and 1.46 µs to 0.55, 0.56 and 0.52, against a target of 1.

### Replicas

The series feed searched the open series claims after every commit, up to 100 times a second on each replica. That was about 25 µs a claim at 8,000 a second. It now does so only after a series has changed. I did not measure it again.

## Review of these changes

A review of the changes since f61418b3 to the watcher, the index, the feeds, the proven set and the encodings found no wrong answer. Each test below fails with the faults that were put into the code to check it.

| Part | Test | Faults that it detects |
|---|---|---|
| `newComparisonWait` and the proven checkpoints | 120 seeds of four shards that are forked, behind or ahead, with a slow, hung or forked source. The watermark must stop exactly at the first unproven claim. | Passing a failed or pending comparison; using another shard's; ignoring the common height |
| Repeated counts | Only a backup's wait for a slot, and they yield | No slot; no yield |
| Relay | A subscriber joins only at the batch's commit index | Joining at an equal sequence |
| Series feed | Each batch of a random log equals a full search | A version that ignores seals |
| Posting lists | Ranks and cursors against a bit-by-bit encoder, with clustered values and random neighboring bits | A bisection that ends early |
| Shared counts | Concurrent requests against a scan, while the segment is replaced and the ring wraps | A constant generation |
| Held members | The sequential model, with updates that lag behind unfreezes and evictions | Holding a revoked or different position; treating evicted positions as held |

Once, 400,000 mutated inputs each went through both the present code and that of f61418b3: bodies, packed members, sweep records, and proofs in both forms. Results and refusals were equal, and only the unchanged proofs verified.

**One regression test had become too weak.** `TestBackupKeepsCountingAfterMissedAnnouncements` passed without `endAnnouncedWait`, because the later fix, 32 claims in a wait, keeps its 12 s below `maxBackupWeight`.
`TestAnnouncedWaitsEndWhileABackupPauses` is 32 s behind without it. The far-behind test is as strict as before: 400,000 claims of weight 48 equal 150,000 of weight 128, and it fails if a deferred range is dropped.
It does not require that claims are deferred at all.

`watchers-faulty` and `watchers-stalled` ran once each on four busy cores, reduced to 30 watchers and 200 claims a second. Neither had a violation. With 28 faulty watchers, all 253 false claims were refuted, the slowest in 0.65 s.
With all stalled, all 79 were refuted afterwards. They have not run at full size on this code.
In `watchers-faulty` the replicas slowed claims down for lagging designated watchers, although the threshold is 0: 27,054 refusals and a median seal of 613 ms, against 10,389 and 31 ms at f61418b3. [It was no regression](sweep-backpressure.md#stopped-designated-watchers).

## Preloading

Profiles of ten machines with 30 watchers each, in seconds 8 to 18 of the whole book, had the count at 79% of the processes. The scan for the default policy's wallets was still running, at 10%, so every empty claim
still needed its lookup, and finding groups took 38%. The replay had hidden this, because its chain is small enough for the scan to end. Machines with cold files had also fallen 6 s behind, on page faults.

Both are work that a watcher can do while it is idle. It now reads each large segment with `MADV_POPULATE_READ`, and then scans for the filter of the registry's default policy. That answers both objections to a background scan:
no claim can start one, and each step of 4 MiB or 512 slots holds the reader's lock, so none outlives the mapping. Other filters still pay for their scans by lookups.

`BenchmarkSweep` on the `medium` chain, in ns of CPU time for a check, without the preloading itself. The runs alternated, or ran at the same time.

| | Before | After |
|---|---|---|
| One watcher at 60,000 claims a second, with the segment evicted from the page cache | 3,329, 1,606, 1,493 | 941, 939, 941 |
| The same with a cached segment | 1,343, 1,467, 1,319 | 871, 787, 916 |
| 100 watchers at 10,000 a second, with the packed waits of the [market crash](market-crash.md#duplicates-and-bursts) | 984, 986, 992 | 854, 885, 863 |

No run of the first row fell behind, because this disk reads that segment of 667 MB too fast. A watcher that starts under load on a cold index of 17.6 GB still needs its disk's time, about a minute, to be at full speed.

| Also tried | Result |
|---|---|
| Profile-guided optimization, with profiles of every role | 664, 729 and 754 ns against 680, 746 and 772. 2% does not pay for a profile in the repository and slower builds. |

**The target of 0.4 µs stays missed.** In the replay of 20 watchers a check takes 750 ns, of which the index's count is 68%. It has no large part: finding groups is 24%, ranks 19%, tags 7% and the owner filters 6%. All but the last
are for the 30% of the claims that have members, which thus cost about 1.3 µs each, and by themselves the whole target. Only another segment format, or counts shared between watchers, would change that.
The feed is small beside it: 2% of the replicas' time, and 5% of that of the gateways that relay it.

On a quiet machine of 32 cores, 300 watchers then took 270 µs a claim at 25,000 claims a second of `standard`, and 387 µs at 8,750 a second in `end-to-end`, which is no gain there (one run each). Part of the difference is the cost of each message:
at 400 claims a second they use 0.8 cores, with no part above 15% except the counts themselves. The preloading has not been measured on the full chain.
