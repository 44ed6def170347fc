# Evicting the state

## Problem

Packs could be [evicted](log-archive.md#eviction), but the state stayed whole on every replica: about 5 TB after seven years of 50,000 claims a day of 10,000 members, against disks of 1 TB.
Every rebuild, checkpoint, backup and restore copied all of it.

## Which bytes

Seven years are 128M claims. The sizes of a claim are from runs, and the totals are on paper.

| Part | A claim of 10,000 members | Seven years | Grows with |
|---|---|---|---|
| Positions | 34 to 40 kB | 4.4 to 5.1 TB | Members |
| Record, wallet node, index, last events, settlement | 0.83 kB, and about 0.3 kB more for each further kind of event | 106 GB | Claims |
| Inline bodies | None | None | Only claims of earlier releases have them |
| The proven set's chunks and extracts | None, unless claims overlap | A few bytes for each event of the chain, and at most its compressed size | Distinct events |

So only the positions have to go.

## Options

| Option | Outcome |
|---|---|
| Closed segments of every append-only file as objects | Not built. It was the plan. Apply reads records and wallet nodes of any age, for a repeated id or a busy wallet, and so does every verdict. They would need a cache that may miss, for under a twentieth of the bytes. |
| Ranges of `positions` as objects | Not built. It needs an object format, a table of hashes in the state, a command, an upload, a scrub, a cache, and a part in backups and restores. A read would fetch 40 kB instead of a body of 250 to 290 kB. |
| **Drop the positions, and derive them from the body** | Chosen. The pack is already read back, recorded in the log, scrubbed, cached, verified at each read and carried by backups. There is no new object, request or command. |

The price is that a lost pack now takes its positions along. They remain in the archived log, but no code reads them from there.

## Design

- **One replicated number.** Positions are evicted through the lower of the settled prefix and the last claim whose pack is verified. Snapshots and the state hash omit them, so checkpoints and restores
  shrink without a change. One open claim holds the prefix back for its window, which is 14 GB at the worst case and the default limit of 7 days.
- **What a disk still has is a cache.** Queries use it, because a body costs milliseconds and its positions 0.1 ms. Apply never does, or two replicas could decide differently.
- **A segment is deleted** once the state that evicts it is durable, and no view from before is left: a checkpoint or a pinned hash may scan for hours. Deletions are synced one by one, so the files never have a hole.
- **Late evidence** is the only command that needs a settled claim's positions. Apply indexes its event without them, which is safe because an attested event is true whether or not it is a member.
  The proposer then reads the body, and a second command disproves the claim. Apply trusts that check, as it trusts a seal's. An absence proof would spare the trust, for a tree of 10,000 hashes at each call.
  The proposer first waits up to 250 ms for the body. Otherwise anyone could copy every member of the history into the match index, without a bond.
- **Packs that went straight to the archive** were not read back, since no replica had anything of them to drop. Now they are.
- **The proven set** fetches the bodies of overlapping claims from the archive: 16 a second in the background, and at once those that a query has had to load. It does not merge a separate claim merely because its
  positions are gone, which would put them back on the disk.

## Results

All runs have three replicas, three watchers, the source and the harness on the same 4 cores of a busy machine, and a directory as the archive.

`workloads/long-history.json` seals 24,000 claims of 10,000 members at 100 a second: 6.0 GB of packs and 0.8 GB of positions. One run:

| | |
|---|---|
| The largest replica, against a limit of 600 MB | 485 MB |
| Claims a second in each quarter | 99.9, 100.0, 99.9, 100.1. The load is open-loop, at about 3 of the 4 cores. |
| A follower with an empty disk, after 190 s | Recovered in 2.4 s |
| Every claim with its positions and members, from every replica | No violation. It took 15 minutes, and a benchmark beside it stalled one disk briefly. |
| `bcr restore --keep-archive`, three runs; then until all replicas are ready | 2.6 s, with 0.8 GB of log; 2.2 s |
| `bcr cluster add`, three runs; `remove` | 1.5 to 1.6 s; 0.3 s. The new replica's state has 19 MiB. |
| `GetClaim` with positions: from the cache; from the archive | 3 to 4 ms; 6 to 23 ms |

In an earlier run, which I ended during the reads, `state/` moved between 96 and 203 MB, one segment apart. Nearly all packs went straight to the archive, so neither run deleted a segment of packs.

| An empty follower, seconds until it has recovered | State | Three runs |
|---|---|---|
| 6M claims, under 1,000 claims a second (`rebuild-evicted`) | 630 bytes a claim | 31.0, 37.4, 34.2 |
| 2M claims, under 100 a second | 1,254 MiB | 10.0, 9.5, 8.1 |
| The same with ten times as many large claims (`rebuild-large`), alternating | 1,742 MiB | 15.0, 11.4, 16.3 |

That is 1.55 times as long on average, and 2.0 times in the worst pair; it was 5.8. The rest comes from the last events of the claims with members, whose share rises from 30% to 75%.
Of the 630 bytes, 165 are the inline bodies of the harness's old claims, which new claims lack. In `BenchmarkSnapshot`, the stream of 1M claims and 2M wallets falls from 1,280 to 665 bytes a claim.

Apply gains a mutex for each batch. Six alternating runs of `BenchmarkApply/zipf` took 4.5 to 5.7 µs a claim before, and 4.2 to 5.8 after, with a mean of 5.0 for both.

## Seven years of the worst case, on paper

| Item | Amount |
|---|---|
| A replica | About 210 GB: 106 of state, up to 14 of positions of open claims, 86 of the two caches, and 5 of the pack index. The series and the proven set are extra. |
| Objects and requests | [Unchanged](log-archive.md#seven-years-of-the-worst-case-on-paper), except one read of each pack that went straight to the archive |
| A rebuild, at the 110 MB/s of the runs above | 16 minutes instead of 13 hours |
| A restore | That, and up to 40 days of log in 3.4M objects. At 640 requests a second those take 90 minutes, so it is **not** as fast as a rebuild. |

What remains grows with the number of claims, at 15 GB a year. An empty replica also enters every pack in its index, in the background, and `cluster add` waits for that.

## Checks

- Random logs are replayed through restarts, snapshots with and without a base, and power losses, on segments of 4 KiB. One test has a power loss before every write of a deletion.
- In the simulation, replicas evict under the random faults, and must hash alike.
- Five replicas on injected time lose every disk and then the archive. Positions and required members are `UNAVAILABLE`, while verdicts and refutations continue.
- Once, with real processes: an archive with evicted positions was restored with its packs, backed up to a file and restored again. Both clusters passed `bcr audit` without the archive.
  A follower that was down for 85 s under large claims recovered from a snapshot in 0.4 s.

On injected time, the archive hangs while 200 clients keep asking one replica for evicted positions and bodies. A refutation, a verdict and evidence against a claim with positions each take under 100 ms.
Evidence against an evicted claim is in the verdict within 400 ms. That needed no change.

## A lost pack

A pack that was lost before its read-back stopped all later eviction, because the state records only a prefix as verified.

| Option | Outcome |
|---|---|
| Pass it like any other | Not built. Its claims' positions would go, although they are intact, and they are all that a source needs to rebuild the bodies. |
| Write those positions to the archive | Not built. It needs an object format and a second read path, in the store that has just lost an object. |
| Holes in the evicted prefix | Not built. Segments, snapshots and their bases all rely on one number. |
| **Copy them into a table of Pebble** | Chosen. One flag of the command, and one lookup after a miss. |

A copy that returns to a replica is never evicted. A pack that was sealed on the replicas counts as lost only once every replica has denied it twice, since the command lets them delete it. A stopped replica therefore still delays the eviction in that case.

## A disk that is smaller than the caches

The caches of 64 and 16 GiB ignored the disk. A smaller one would have filled and then refused claims for good, with nothing on it that the archive lacked. Both now give way while under 2 GiB are free beyond the reserve.

## Wrong guesses

- My first unverified evidence was a refusal that had written. A proposer never sends a command whose simulation is refused, so it is a success with a flag.
- A read of evicted positions first charged its body to the request's class. `GetClaim` shares that with verdicts, so 28 reads from a hung archive would have filled it. They now have 16 slots of their own.
- A rebuilt replica in a small test still had every position, because it had replayed the whole log.
