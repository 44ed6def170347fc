# Power losses on separate machines

## Question

Packs, the file-mapped tables, the append-only files, snapshots of changes, the suspension of a voter and the archive have met only simulated power losses. The simulation
covers what passes through the product's file interface, and keeps the order of the writes to one file. Do the promises hold when a real kernel loses its unsynced pages, on one machine or on all five at once?
One machine cannot answer that, because its processes share a page cache that a kill does not drop.

A replica repairs a damaged state from its peers, which would hide a missing fsync from the clients. So the logs must also show no repair after a power loss.

## Method

A model that wrote none of the product ran [run-fault-host](../scripts/run-fault-host) on three clusters of seven virtual machines: five replicas and a source of 3 cores each, and a generator of 6.
The replicas' machines also ran the watchers, the keepers and a gateway, so those failed with them. A power loss kills a machine's processes and drops the unsynced writes of its ext4 file system.
A file of 100 kB that was written just before one came back empty.

The harness recorded every request and response, and checked them against P1 to P6. `bcr audit` then read every body and compared the five state hashes, and the archive was restored.
At the real sizes, minutes of load reach few snapshots and no eviction, so four runs used the build of [build-small-limits](../scripts/build-small-limits).

| Series | Load | Power losses of all five | Other faults |
|---|---|---|---|
| 1 | 330 s | 8 | Power losses of a follower, of the leader, of two, of a third during the suspension, and of the source. Others within 0.3 s of the start of a snapshot or the end of a recovery, also with an empty disk. Three during or at the end of a partition. |
| 2 | 270 s | 8 | All five lose power while two are down, and one returns empty. All five and the source lose power during a partition. In one cluster, a machine is destroyed while the others recover, and is replaced. |
| 3 | 130 s | 5 | As in 2, without the replacement. After the load, the archive's machine loses power, and the audit and the restore are repeated. |

## Results

The code was 19e0785c, with the [shared interval of crash loops](bug-second-lost-disk-undoes-a-recovery.md#several-crash-loops). Each run was made once.

| Series | Limits | Archive | Workload | Sealed claims | Restarts of a replica | Snapshots begun | Conditions | Longest write gap, s |
|---|---|---|---|---|---|---|---|---|
| 1 | Real | No | `running-cluster` | 181,410 | 57 | 2 | 12,789,194 | 4.1 |
| 1 | Small | No | The same | 122,365 | 58 | 11 | 8,902,776 | 3.2 |
| 1 | Small | SeaweedFS | The same | 122,625 | 58 | 10 | 8,920,999 | 3.1 |
| 2 | Real | SeaweedFS | `running-large-claims` | 150,781 | 43 | 0 | 3,826,635 | 2.5 |
| 2 | Real | No | The same | 150,781 | 44 | 1 | 3,780,993 | 2.8 |
| 2 | Small | SeaweedFS | `running-cluster` | 100,276 | 43 | 4 | 7,330,518 | 2.2 |
| 3 | Real | SeaweedFS | `running-large-claims` | 72,690 | 27 | 0 | 2,055,697 | 2.8 |
| 3 | Real | No | The same | 72,677 | 27 | 0 | 2,054,976 | 2.7 |
| 3 | Small | SeaweedFS | `running-cluster` | 48,393 | 27 | 5 | 3,525,496 | 2.4 |

No run had a violation or a false final claim. Every audit passed with five equal hashes, and every restore had at least the audited number of claims. No daemon exited by itself, and no replica logged a damaged file.
The source discarded unsynced tails of its index, and rebuilt them. With the small retained log, the archived log had gaps that later checkpoints ended.

## Finding

**The harness never returned to the gateways.** The gateways' counters were nearly 0 after series 2, and the record showed why: once both had failed, they got one claim a second, although those succeeded.
The client ended its bypass after a successful probe only if the call's context was still live, and the harness ends that at the last attempt. So in series 1 and 2, and in every earlier `bcr-harness run` in which all gateways
failed together, later claims went to the replicas, and few packs went straight to the archive. No check noticed, because the answers were right.

A success now ends the bypass in any case (`TestSuccessEndsTheBypassOfTheGatewaysAlthoughItsContextHasEnded`). Series 3 has that change: after its last restart, one gateway sent 240 MB to the archive and 19 MB to the replicas.

## Not checked

- A torn block. These power losses keep whole blocks of 4 KiB, and any fsync saves all earlier creations and renames, so a missing fsync of a directory can go unseen. The harness simulates torn writes.
- A power loss of the archive under load. The first audit after one, in series 2, was ended at 63% by a timeout of 200 s, without a result.
- Over 600 claims a second, a membership change, old disks, source shards and several chains.

## Repeat on 838f8c8a

After series 3, the writing of claims moved beside apply, and the seal's encoding, the pacing and the archive's uploader changed. Do the promises still hold? The machines and the method were the same, and each run was made once.

| Series | Load | Power losses of all five | Other faults |
|---|---|---|---|
| 4 | 200 s | 6 | Power losses of the leader, of two, of a third while those are down, and of the source. Others within 0.3 s of the start of a snapshot, the discovery of the leader or the end of a recovery, also with an empty disk. Two replicas lose power during a partition. All five lose power while two are down, and one returns empty. All five and the source lose power together. |
| 5 | 280 s | 7 | As in 4. In the second cluster, a machine is then destroyed and replaced, and all five lose power about 12 s after its recovery. After the load, the archive's machine loses power, and the audit and the restore are repeated. |

| Series | Limits | Archive | Workload | Sealed claims | Restarts of a replica | Snapshots begun | Conditions | Longest write gap, s |
|---|---|---|---|---|---|---|---|---|
| 4 | Real | SeaweedFS | `running-large-claims` | 111,829 | 38 | 2 | 2,914,180 | 3.2 |
| 4 | Real | No | The same | 111,683 | 38 | 2 | 2,904,749 | 3.1 |
| 4 | Small | SeaweedFS | `running-cluster` | 74,108 | 38 | 8 | 5,400,783 | 3.0 |
| 5 | Real | No | `running-cluster` | 154,468 | 43 | 0 | 10,889,223 | 3.8 |
| 5 | Small | No | The same | 103,757 | 44 | 9 | 7,532,940 | 3.5 |
| 5 | Small | SeaweedFS | The same | 104,289 | 43 | 8 | 7,586,752 | 2.9 |

No run had a violation or a false final claim. All seven audits passed with five equal hashes, and all four restores had at least the audited number of claims. No daemon exited by itself, and no replica logged a damaged file or a repair.
After its last restart, one gateway of the first run sent 76 MB to the archive and 7 MB to the replicas, so the direct route was in use.

As before, the source discarded unsynced tails of its index. With the small retained log, the archived log had 4 and 5 gaps of 1,600 to 2,100 entries. At the real limits it had none.

With large claims, the longest write gaps were 3.1 and 3.2 s, against 2.5 to 2.8 s in series 2 and 3. The schedules and the machines differ, so these single runs do not show whether the code is the cause.
The list under "Not checked" still applies.

## Repeat on 48b76b0a

After series 5, apply became concurrent, and the snapshots' tables, the packs, the archive's uploader and its scrub changed. Do the promises still hold? Series 6 repeats the load and the faults of series 4, with its six power losses of all five.
To save machine time, it has only the two clusters with an archive. Each run was made once.

| Series | Limits | Archive | Workload | Sealed claims | Restarts of a replica | Snapshots begun | Conditions | Longest write gap, s |
|---|---|---|---|---|---|---|---|---|
| 6 | Real | SeaweedFS | `running-large-claims` | 111,913 | 38 | 2 | 2,927,755 | 2.7 |
| 6 | Small | SeaweedFS | `running-cluster` | 74,293 | 38 | 8 | 5,419,696 | 2.3 |

Neither run had a violation or a false final claim. Both audits passed with five equal hashes, and both restores had at least the audited number of claims. No daemon exited by itself, and no replica logged a damaged file or a repair.
After its last restart, one gateway of the first run sent 100 MB to the archive and 2 MB to the replicas. As before, the source discarded unsynced tails of its index, and only the small retained log left gaps in the archived log: 5, of 1,600 to 2,400 entries.

Besides the list under "Not checked", this series covers no cluster without an archive, no replaced machine, and no power loss of the archive's machine.
