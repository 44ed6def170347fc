# The log in the archive

## Problem

The loss of a site lost everything since the last full backup, which takes 7 hours for each year of the worst case. The archive held only the packs that went there under load.
The target is a loss of at most 5 s, and a restore to any commit position.

## Design

The package comment of `logarchive` has the objects. None of the rejected options was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who uploads | Any follower. All poll one `head` object, and take over in rank order once it stops changing. | The leader: its link already carries four copies of the log. A lease in the log: a new command, for a choice that needs no agreement. |
| Two writers at once | Harmless, because a name determines its entries, and a restore accepts overlaps. The lower id continues. | Conditional writes: a directory has none, and S3's clones differ. |
| What counts as archived | A log object is written only after its packs. So whatever a restore finds, it can use. | A separate record of the archived position, which a restore would have to trust |
| Checkpoints | The whole backup stream without packs, after as much log as the last one had bytes | Closed segments and Pebble's tables by themselves. That uploads about half as much, but ties the archive to the files' layout, and needs a second restore path. |
| A long outage | The replicas retain up to 1 GiB of log. Beyond that the log has a gap, and a new checkpoint ends it. | Refusing writes, or a spool on disk |
| An old cluster that still runs | Its objects are below its epoch, packs are named by hash, and nothing deletes | Fencing, which needs the old cluster to notice |
| A vouch that gave up archived entries | Positions include the term. The writer finds the mismatch and starts a checkpoint, and a restore takes the higher term. | Indexes alone, which would splice two histories |

An idle registry writes about 0.4 kB of log a second, so 1 GiB would be 2.6M objects for a restore to read. An object therefore counts as at least 32 KiB.

A restore never stops silently at a missing object: it compares its position with the head, fails, and names the commit index that it could reach.

## A missing epoch

If the newest epoch's objects were deleted, a restore silently took the previous epoch. So did one after an epoch that never wrote to this archive, which is what follows a restore until `set-archive`.

| Option | Notices | |
|---|---|---|
| A marker outside the epoch's prefix | A deleted prefix | Chosen |
| The signers of `--genesis` must be those of the checkpoint. Each restore creates new ones. | Any later epoch, given the current genesis file | Chosen. It also refuses after `rotate signers`, until the next checkpoint, and names `--from-epoch`. |
| The epoch as a field of the genesis file | The same, without that refusal | Not built: the last release's programs refuse an unknown field. |
| Always requiring `--from-epoch` | Nothing, because the operator would copy it from the listing | Not built |

Nothing can reveal an epoch that has no marker if the genesis file is outdated too, nor a bucket that was rolled back within an epoch, head included.

A restore now skips a damaged checkpoint. After a vouch, the previous one can lead into the log that was given up, so the replay must reach the term and index of the skipped one.

A checkpoint that only shortens the replay is limited to 32 MiB a second. It had run at about 100 MB a second, on a replica that has little to spare at a peak. I did not measure that gain.

## Checks

On injected time, each of five replicas is stopped in turn, and a claim that is sealed just afterwards is restored 5 s later. One checkpoint serves all of those writers.
With real processes, on a directory and on SeaweedFS, a cluster is restored to a commit index, extended, audited and archived into the same bucket, and its predecessor's epoch still restores.
In one run of the whole book on separate machines, the replicas reported a lag of 1.2 to 2.3 s afterwards; its maximum was not sampled. A writer that lost its quorum was replaced after 2 s,
and checkpoints of 0.26 and 2.2 GB took 8 and 21 s.

## Eviction

Only with `--allow-eviction`, the writer reads each uploaded pack back, and commits the end of that prefix. From then on the pack counts as one that was sealed from the archive:
no replica copies it, waits for it or verifies it. So a rebuild, `cluster add`, `cluster remove` and `restore --keep-archive` no longer depend on the bytes of the history's packs.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to verify | At once | Only when a disk needs the space: a rebuild would copy everything before that. |
| What to delete | The oldest whole segment, once it is collected | Any segment: before the collection, one of its names could be sealed again under a later number, and then be absent from every replica. |
| Packs that went straight to the archive | At first left to the scrub. They are read back at 32 MiB/s since their [positions are evicted](state-eviction.md) too. | Reading them back at once: 250 MB/s on one follower at the peak |
| Which bucket is read | That of the state's URL, whose index the command names | The writer's own, which is the previous one for a second after `set-archive` |

The size of a pack from before rules version 5 is not in the table, so my first version would have read zero bytes of it from the archive. The test now evicts the packs of the v0.5.0 fixture.

## A slow writer

At 40,000 claims a second the lag [reached 14 s](whole-book-with-packs.md#fourth-round). That run was not traced. Reading the code gave four causes:

- A writer kept its role for as long as it changed the head, however old the log's end was.
- A round waited for apply, uploaded, and only then let the next begin, so the lag was two rounds. The head advanced only with a whole round.
- Checkpoints and read-backs took up to 64 MiB/s beside a log that lagged.
- The gauge omitted the wait for apply.

| Option | Outcome |
|---|---|
| The writer gives up once it lags | Not built. The upload then pauses for 1.5 s, also if the archive is the cause or the successor is slower. |
| Rank the replicas by their apply lag | Only as a filter. It does not see a slow link. |
| A second role for checkpoints and read-backs | Not built. It needs a second head, and they now wait for a lagging log. |
| **A candidate uploads beside a writer that lags by 2 s, and the slower one stops** | Chosen. Two writers were already harmless. |

Five archivers on injected time, with the largest lag that any reported in 15 or 20 s. The old one's lag was still growing in all rows but the first. The changes were not timed separately.

| The writer | Before, s | After, s |
|---|---|---|
| Its apply lags by 3 s | 5.5, and the gauge omitted those 3 | 3.5 |
| It reads the log at 91% of its rate | 6.2 | 3.5 |
| At 10% | 14.6 | 3.5 |
| At 50%, and the first candidate's apply lags by 3 s | 12.4 | 4.5 |
| At 83%, and the first candidate reads at 10% | 8.7 | 4.7 |

With SeaweedFS on four busy cores, the longest delay in seconds:

| Workload | Before | After |
|---|---|---|
| `archive-leader-crashes` | 3.9, 3.9, 4.5, on an earlier day | 3.2, 3.4 |
| `archive-damage` | 2.3 to 4.0, on an earlier day | 2.5 |
| `archive-lost-responses` | 2.5 | **11.7** at a load average of 138, in which verdicts took up to 3.4 s; 2.6 |
| `archive-outages`, of 6 s each | 20.0; 23 to 39 on an earlier day | **28.0, 40.1**; 11.4 once the head counted each pack |

What failed:

- **A contest made an outage worse.** The head counted packs only by the 1,024, so each new writer and each failure began the same backlog again. The last cell is one run.
- My first grace period doubled at both ends of a contest. The loser had seen only one of them, so it was first in line again, and lost again.
- A candidate waited for its own slow apply before it took over, and reported a lag of 5.5 s meanwhile. It now withdraws after 1 s.

The head is read and written twice a second instead of once. Otherwise its age alone took 2 of the 5 s.

## A crash beside a slow replica

In [run 23](whole-book-with-packs.md#what-stands-in-the-way-now) the lag reached 14 s. Three replicas took over in turn, each at the same log index, while the packs' cursor advanced. That run has no trace, so the cause
comes from the code and from a test that shows the same pattern. The earlier tests of the succession had no packs, and missed it.

- **The log waited for every pack through the writer's newest view.** A view gives only the newest pack count, so a writer could not tell which entries its uploaded packs allowed. A successor took a newer view, and thus a longer round.
  It won the contest by the packs' cursor, which stopped the writer that was closer to the end of its round.
- **One fetch held that round for up to 10 s,** the timeout for a peer. Packs go to the replicas for a moment after each stall of the load, and a writer fetches those that it lacks from its peers in turn, the slow one included.
- A writer that left service or became the leader just stopped, which cost 1.5 s, and 1 s more for each candidate that was down. A candidate that was behind could then take over.

| Option | Outcome |
|---|---|
| Find an entry's packs from the claims' records | Not built. It gives the index, but not the time by which it was committed, which the lag and `--time` need. |
| **Every replica samples its position and pack count each second** | Chosen. A writer with a backlog advances the log through its samples. The packs' writes overlap across them. It costs a linearizable read a second. |
| Hedge each fetch after 0.5 s | Rejected. On a full link the hedges took its capacity: 7.8 s against 5.5 without them, in the test's first version. |
| **Hedge only while the head gains no pack** | Chosen |
| **A writer marks its last head as vacant; ranks are 0.5 s apart; a candidate that is behind withdraws** | Chosen. Without the last rule, its row below had 5.3 s. |

`TestCrashBesideASlowReplicaStaysWithinTheMaximumLag` runs five archivers on injected time. The packs take 70% of each replica's link, and the writer's slows to half of their rate before the leader crashes.
These are the largest lags that any replica reported, in seconds. Each column adds to the one before.

| At the crash | Before | Samples | Hedges | Handover |
|---|---|---|---|---|
| The writer leaves service | 8.5 | 5.0 | 5.0 | 3.8 |
| It crashes too | 8.5 | 5.0 | 5.0 | 4.8 |
| It leaves during its contest | 4.5 | 3.9 | 3.9 | 3.5 |
| Its successor becomes the leader | 6.9 | 4.9 | 4.9 | 3.5 |
| It leaves, and the first candidate is down | 9.0 | 6.0 | 6.0 | 3.8 |
| It leaves, and the first candidate's apply is 3 s behind | 11.0 | 7.0 | 7.0 | 3.8 |
| It leaves, and a quarter of the fetches stall | 16.0, with three takeovers | 13.9 | 5.3 | 3.8 |

The second row has little margin: a writer that already lags by 2 s and then crashes. A shorter timeout would replace healthy writers whenever the archive is slow. The gauge exceeds the real loss by up to the head's age, 1 s.

With SeaweedFS on four busy cores, the longest delay from a seal to its log object, in seconds. No run had a violation.

| Workload | Before | After |
|---|---|---|
| `archive-slow-writer`: the writer runs for a fifth of the time, and the leader is killed | 3.3, 2.6 | 2.8, 2.1 |
| The same at 200 claims a second, where most packs go through the replicas | 2.8 | 2.6 |
| `archive-damage` | | 2.3 |
| `archive-outages`, beside a benchmark on the same cores | 40.8 | 26.5, 31.3 |

So four cores do not reproduce run 23, and only a run at full size can confirm the fix there.

## A restore that is as fast as a rebuild

I expected the replay to be the cost. It was the smaller part. The registry had 1M evicted claims in its checkpoint and 360,000 in the log after it, on four busy cores and with a directory as the archive.

| Step | Runs, s | µs a claim |
|---|---|---|
| A rebuild of that state, from the start of its recovery, without load | 6.3, 6.0, 5.8 | 4.4 |
| The checkpoint | 4.2, 4.0 | 4.1 |
| The replay, which waits for apply | 2.7, 1.8 | 5 to 7.5 |
| The first start: checksums, opening the state, and 1.7 s for the first election | 3.1, 3.1, 3.1, 2.7 | |
| Copying the result to five hosts over one link of 229 MB/s, on paper | 23 | |

| Option | Outcome |
|---|---|
| **A plan, with which each replica restores itself** (`--on-replicas`) | Chosen. The command takes 0.2 s, and no link carries more than one copy. |
| Running `bcr restore` on each host | Not built. Different flags would give different states with the same commit index. |
| **A checkpoint after a quarter of its bytes of log** | Chosen. A claim now has 400 bytes in the log and 1,130 in that checkpoint, so the old rule allowed a replay of 2.8 times its claims. By the rates above, the worst case falls from 1.3 to 1.1 times a rebuild's copy. |
| Checkpoints of changes | Not built. Each one that a restore applies rewrites Pebble's tables, which takes about as long as a whole snapshot. |
| **256 small objects at once instead of 32** | Chosen. On injected time, 600 requests of 50 ms take at most 0.2 s. It was not measured on S3. |

| Seconds until one replica serves; alternating runs | |
|---|---|
| `bcr restore`, and a start on the same disk | 11.2, 10.2, 11.2 |
| `--on-replicas` | 7.6, 8.3, 7.8 |
| The same with `--time`, halfway through the log | 6.6 |

That was **1.3 times a rebuild**, and the difference is about the first election, which does not grow. Five replicas that download at once were not timed. During a peak the replay can be longer, because a checkpoint is limited to 32 MiB/s.

### The first election

I took those 1.7 s for the price of a safe first start. Only 0.8 s are: the wait for replicas that the genesis file does not name, which a rebuild has too. The rest was the rule that a replica whose log starts at a snapshot
lets the others campaign first. After a restore every log does, so all waited 0.6 to 1.2 s. At term 0 they now campaign after 50 to 100 ms, which changes only a timer.

The state had 1M evicted claims, and only a few hundred entries after its checkpoint. Each time is from the process's start to its first linearizable read, in seconds, in alternating runs.

| | Rebuild | Restore, before | Restore, after |
|---|---|---|---|
| With that change | 4.4, 4.1, 4.1 | 6.1, 5.4, 5.5 | 4.5, 5.1, 4.6 |
| At 45708aac and later, with concurrent table files | 4.2, 5.2, 4.5 | | 5.0, 4.8, 4.6 |

One restore spent 2.5 s on the checkpoint, 0.1 on the log, 0.13 on both passes of checksums, 0.25 on opening the stores again, 0.85 on that wait and 0.14 on the election. Three replicas that restored together on the same four cores took 7.3 s.
I did not skip the wait. Without it, restored files that are installed a second time could start a cluster beside running replicas that were added since.

The plan's genesis file is written before any state exists, so it takes the unfreezes from `--genesis`. Each replica compares them with its state, and refuses to start if they differ.

## Seven years of the worst case, on paper

| Item | Amount |
|---|---|
| Packs | 37 TB in up to 110M objects |
| Log, of which positions are nearly all | About 5 TB in 220M objects, one a second |
| Checkpoints | As much as the log, which counts as at least 32 KiB a second: about 10 TB |
| Requests | 2.5 writes and 5.5 reads a second, and 10 more reads for the scrub, whose pass then takes over 127 days |
| A replica | 64 GiB of packs with eviction, 5 GB of their index, and about 5 TB of state, until [its positions were evicted](state-eviction.md) |

These figures precede the smaller log and the later checkpoints. [Today's](archive-acceptance.md#seven-years-of-the-worst-case) replace them.

## The scrub of the log

The scrub read only packs. One damaged log object after the newest checkpoint fails a restore to the last position, and a quiet registry needs hours to reach its next checkpoint.
Once a day the writer now also reads that checkpoint and the log objects that a restore would select, at 8 objects and at most 32 MiB a second. The head has the cursor.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Range | The newest checkpoint and the log's end when the pass starts | Following each new checkpoint: under load the writer would read back all that it writes. All history: 221M objects take 320 days. |
| Repair | A new checkpoint, as after a gap in the log. The lag grows until it is complete, which is what a restore could lose. | Writing the object again: the replicas have usually compacted those entries, and none has an earlier state. |

An unmounted directory has empty listings, so the scrub reads the marker before it reports damage.

In a build that scrubs without a pause, at 600 claims a second on SeaweedFS, one profile of 10 s gave each scrub about 0.01 cores: 3.4% of the writer's CPU time for the packs, and 4.1% for the log. The read-back for eviction took 5.1%.
That omits the HTTP connections' own goroutines. Reading a checkpoint of 619 MB from a directory at the full 32 MiB/s cost an idle writer 0.04 cores more than another follower. The limits are fixed, so neither grows with the rate of claims,
except through larger packs.

## What remains

- The deletion of packs is tested only in `packstore` and `packcore`, and the simulation lacks [the archive's faults](archive-faults.md).
- A checkpoint starts again after a change of the writer, which matters from about 100 GB of state.
- After a restore without `--keep-archive`, the new epoch uploads every pack again.
- Without eviction, a pack that every replica has lost before its upload stops the upload, and the alert fires. A backup fails on any lost pack, and so does a restore without `--keep-archive`.
- The scrub reads no checkpoint but the newest, and no log before it. Damage there shows only in a restore to an earlier position.
