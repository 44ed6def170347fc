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

## Seven years of the worst case, on paper

| Item | Amount |
|---|---|
| Packs | 37 TB in up to 110M objects |
| Log, of which positions are nearly all | About 5 TB in 220M objects, one a second |
| Checkpoints | As much as the log, which counts as at least 32 KiB a second: about 10 TB |
| Requests | 2.5 writes and 5.5 reads a second, and 10 more reads for the scrub, whose pass then takes over 127 days |
| A replica | 64 GiB of packs with eviction, 5 GB of their index, and about 5 TB of state, until [its positions were evicted](state-eviction.md) |

## What remains

- The deletion of packs is tested only in `packstore` and `packcore`, and the simulation lacks [the archive's faults](archive-faults.md).
- A checkpoint starts again after a change of the writer, which matters from about 100 GB of state.
- After a restore without `--keep-archive`, the new epoch uploads every pack again.
- A pack that every replica has lost before its upload stops the upload, and the alert fires. A backup fails on it too.
- The scrub reads only packs. A damaged log object or checkpoint shows only in a restore.
- A pack that the archive loses before its read-back stops all later eviction. Skipping it would drop the positions of its claims, which nothing else on the replicas can supply.
