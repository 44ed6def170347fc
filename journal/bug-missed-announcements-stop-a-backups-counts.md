# Missed announcements stop a backup's counts

In a run of the whole book at 37,000 claims a second, a watcher on each of four machines was 15 s behind at second 23, with idle processors. The limit is 5 s.

## Shown by the run

- Each machine's sum of counts fell behind another's by about one watcher's rate from second 8 to 23, and recovered by second 42.
- Those machines received no fewer bytes meanwhile, and about 50 MB more during the recovery. So the feed arrived, and was read again.
- One watcher on each counted 24,000 to 35,000 claims twice, as when a deferred range includes assigned claims. It won as many refutations as its neighbors.

## Shown by the test

A stream that is catching up may omit refutations. A backup attempts each such claim, finds it settled, and pauses for up to 600 ms.
Meanwhile `endBackupWaits` ends no wait, not even one whose claims are announced as refuted. A wait weighs over 20 KB with the built-in filter, and
the load makes about 550 a second. So they soon reach `maxBackupWeight`, and the watcher defers every claim that is not assigned to it. It reads deferred claims only once no wait is queued.

With 30 missed announcements, the watcher of `missed_announcements_test.go` is 10.7 s behind after 12 s. With none it is current.

## Inferred

That the four watchers had missed about 25 announcements each, when a replica left service at second 5.4 or a gateway lacked processor time. No sample has a watcher's queues, and the logs of that time were not kept.
Why all four lags were within 0.6 s of each other is not shown. They may have shared a gateway, and so one gap.

## Wrong guess

The lag equals `maxOpenDelay`, so I first suspected the timeout of the feed's first response. The received bytes contradict that.

## Fix

There were three causes. Each has a test that fails without its fix.

| Cause | Fix | Without it |
|---|---|---|
| A resumed stream listed refutations only from its first seal on. After an election the waiting refutations commit before any seal, so the watchers of the failed replica missed all of them. A relay's subscriber could miss those between its own subscription and the shared one. | A stream begins with the refutations since the previous seal. A subscriber joins a relay only at its commit index. | The refutation is never announced. |
| An announced wait ended only when a worker was free. | It ends when it is due, or at the next summary (4a6f6c2f). | 10.6 s behind after 12 s |
| A wait weighs its whole filter, and held the false claims of 32 sequences: usually one. At 60,000 claims a second, the waits that are not yet due exceed `maxBackupWeight` by themselves. | A wait holds up to 32 false claims of a message. | With only the previous fix, 1.1 s behind after 3 s |

The pauses are unchanged, because a market crash needs them. A stream may still omit refutations, as when its replica installs a snapshot. Each then delays a backup's attempts by 600 ms, but not its counts.
