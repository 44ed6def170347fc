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

A wait whose claims are all announced now ends when it is due, or else at the next summary, whether or not a worker is free. The test's watcher stays current. This has not run on separate machines.

The pauses are unchanged, because a market crash needs them. So a backup's attempt at an open claim, and its reading of deferred claims, still wait 600 ms for each missed announcement.
A wait still weighs its whole filter, although filters are shared. By calculation, this load's waits that are not yet due take up to half of `maxBackupWeight`.
