# Watchers that never catch up

## Problem

In the second run of the [whole book](whole-book-on-separate-machines.md), the watchers of all four machines fell 12 to 30 s behind, and 270,000 claims were
uncounted at the end. Their machines used 2 of 8 cores. They had followed the load until second 84, when a replica left service for 0.6 s and ended its feeds. From then on they counted fewer claims than were sealed.

A subscriber that reconnects reads its backlog from the state, in pages of 2,048 claims. The time of each read is charged to the feed's pacer, which allows
about 1.1 s of reading a second on 8 cores, and in which the messages of current subscribers wait too. Every subscriber read the same claims for itself. Sixty of them at 11,000 claims a second
need 660,000 records a second only to keep their distance, and the charge is wall time, which grows on a busy replica. I infer this cause from the code and those rates; no profile shows the wait.

## Options

| Option | Result |
|---|---|
| A larger allowance in the pacer | Not built. It protects the replica from anonymous subscribers, and the work would still grow with their number. |
| Retain the published batches for a minute, and resume in that list | Not built. A restarted replica has no such list, and neither has a watcher that starts at the oldest open claim. |
| **End pages at multiples of 2,048, and cache them** | Chosen. After its first page, a subscriber reads what the others have read, and is charged only for the bytes. |

`BenchmarkCatchUp`: 60 subscribers read and decode a backlog of 100,000 claims. Wall time in ns for a record, alternating, on three cores of a busy machine:

| | Runs |
|---|---|
| Each subscriber reads the state | 632, 543, 569 |
| Shared pages | 71, 83, 82 |

Two details matter. A page's key has the unfreeze epoch, because a message must not name an outdated one. And the last page is not divided at a multiple:
at 50,000 claims a second one passes every 41 ms, so a subscriber whose reads take longer would never reach the published batches.

A shared page cannot know which refutations its reader has seen, so it lists those of its whole lookahead, and a subscriber sees each up to three times. The API already allowed that.

On running processes, 225 of 300 watchers, 75 in each process, were paused for 12 s at 3,000 claims a second, beside one replica on four cores. All were within 0.2 s of the others 6.7 s after their return, and each had counted all 96,000 claims (one run).

## Backups that catch up more slowly than they follow

In three later runs of 2,000,000 claims at 55,000 to 66,000 a second, four processes of 25 backups fell 5.6, 7.8, 14 and 27 s behind. Their hosts withheld 30 to 55% of the processors. From their samples of each second, for one watcher:

| Greatest lag | Counts a second under load | After its queue had emptied | For | Most counts of one watcher |
|---|---|---|---|---|
| 5.6 s | 50,000 | 15,000 to 31,000 | 12 s | 2,270,000 |
| 7.8 s | 60,000 | 14,000 to 20,000 | 12 s | 2,213,000 |
| 14 s | 58,000 | 13,000 to 26,000 | 14 s | 2,143,000 |
| 27 s | 46,000 | 14,000 to 26,000 | 26 s | 2,218,000 |

The subscriptions had kept up, so no watcher was waiting for a backlog. In the last three rows the machine received nothing for a second or two after the load, and counted at full speed. Then, without any load, it received about 50 MB/s again:
105 bytes for each count, against 35 under load. The harness did not overstate the lag, since repeated counts only hide some of it.

That second phase matches the reading of deferred claims. From `maxBackupWeight`, about 350,000 claims, a backup keeps only a range of sequences. The code has four costs there:

- The range is read only while no first count is queued, which on a starved machine is after the load.
- `readSettledPage` opens a subscription for each page of 2,048 claims, through the gateway to a replica's pacer, and cancels it after one response. The replica has sent further pages by then, which would explain the threefold bytes. Reads and counts share one worker, so they do not overlap.
- The range includes the claims that were counted between two deferrals. That explains up to 13% more counts than claims, and probably run 9 of the [market crash](market-crash.md).
- The watchers of a process share only their latest 131,072 counts, and their ranges begin at different sequences.

`TestKnownIssueDeferredClaimsAreReadByPageAndRecounted` reproduces the wait, the subscriptions and the repeated counts: 400,000 claims take 408,192 counts and 27 or 28 further subscriptions.
**The cause in those runs is inferred** from the samples and the code. Every profile precedes the second phase, so I do not know which cost dominates.

Nothing was changed. Reading six pages with one subscription would fit `maxSettledWeight`, and a list of ranges would end the repeated counts. But designated watchers read settled claims for evidence by the same path, and I could not measure either gain.
Assigned claims are never deferred, nor are the open claims of a watcher with a key, so no watermark waits for this.
