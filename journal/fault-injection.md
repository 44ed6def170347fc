# Injecting faults on one machine

## Problem

Fault workloads must run against real processes from `go test`, without root. Signals give kills and pauses. They give no
partition, and SIGKILL loses no write, so a missing fsync would pass every such test.

## Options

| Fault | Rejected without a prototype | Chosen |
|---|---|---|
| Network | Namespaces and `tc` need root. A proxy cannot tell which peer dials it without ending TLS. | A dialer in the replica that relays its connections |
| Power loss | FUSE and device-mapper need privileges. Pebble's crashable memory file system does not outlive a process. | An undo journal over the real files, which the process applies before it exits |
| Wall clock | Go reads the clock without libc, and time namespaces do not cover it. An injected clock would test only the code that already uses it. | One line added to `time.Now` through `go build -overlay` |

The overlay recompiles every package: 82 s for both binaries on a busy machine. So only `scripts/build-harness` uses it.

## Runs

These are in addition to the seeds of `workloads/faults.json`, and vary that workload. They alternate between 5 and 7
replicas and between sweep thresholds 0 and 2. The machine was heavily loaded, and the code changed between rows.

| Variant | Seeds | Result |
|---|---|---|
| Every kind, 300 ms apart, 45 s | 1001 to 1020 | No violation |
| Large claims with inline bodies, so that the log is compacted; disk and membership faults, 90 s | 2000, 2001 | Both failed (1), and pass after the fix |
| The same with bodies outside the log | 2004 to 2007 | No violation |
| Eleven kinds, with all replicas 80 ms apart | 3000 to 3005 | No violation |
| Power loss, failed fsync, kills and corruption that overlap two full disks | 4000 to 4005 | The first two failed (2). All six pass after the fix. |

1. No snapshot could be installed. The relay uses `net.Pipe`, which refuses a read deadline once its other end is closed.
   The transport treated that as a read error while TLS still held the end of the snapshot. TCP does not behave so, and
   production replicas were not affected. The lesson is in the runs that passed: the light workload never compacts the log,
   so it had never sent a snapshot.
2. A replica that started on a full disk exited, because opening the state writes. It now retries. One fault at a time
   cannot find this. The failed run also left replicas down, so the checker could not read the feed and reported
   violations of the promises too. The injector now heals the cluster after an error.

## Wrong guesses

- A one-way partition was first planned as dropping the bytes of one direction. Over TCP that becomes a full partition
  within one timeout. Blocking the connections that one side dials gives a lasting asymmetry.
- Power loss drops little: 0 or 1 writes and up to 4 directory changes in the ten events inspected, because the log and
  the bodies are synced continuously. It needs many repetitions to hit a write in progress.

## What the simulation checks

A seed draws 3, 5 or 7 voters on a LAN or 80 ms apart, and then kills, power losses, pauses, stalled and failing disks,
old and empty disks, partitions, lost and delayed messages, and membership changes, under seals, refutations, transfers
and reads. It runs again with term polls, with slow leaders, and without retention for lagging replicas, which doubles its snapshots. It checks that:

- a term has one leader, and an index one entry and one state;
- a command is applied at most once, never after a refusal, and every request is answered;
- a read reflects everything that any replica had applied when it began;
- the supply is constant;
- no window is shorter, in time with an accepting quorum, than the clock says;
- every member serves again after the faults end.
