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
