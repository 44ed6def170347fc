# The archive's faults

## Problem

The archive's faults had only directed tests, on a directory and without load. Nobody had measured how much the loss of the site would cost under load; the target is 5 s.

## Method

A proxy in the harness stands before SeaweedFS. An S3 mock in the harness's process would need no server, but would test our idea of S3. The proxy also sees when each log object is stored, so *delay*, the time from
a seal's acknowledgement until the archive has the log through it, does not rest on the product's gauge. That gauge adds the 1 to 2 s until a replica reads the head. Each run ends with `bcr restore`,
which verifies every pack and must have the feed's claims.

```sh
scripts/with-s3 sh -c 'bin/bcr-harness run workloads/archive-outages.json --archive "$BCR_TEST_S3_URL"'
```

The load is 600 claims and 8 MB of packs a second for 50 s. The store and all processes shared four cores of a busy machine, and used nearly all of them.

## What failed

| Finding | Change |
|---|---|
| **One lost response stopped the upload for 30 s,** the timeout of every request. With one in ten lost, the longest delays were 63.7, 34.9 and 47.6 s. | A write gets 1 s and the time for its bytes, doubled at each attempt: 4.7, 2.2 and 2.5 s. Those runs also have the [new bypass](archive-object-store.md#our-own-cost-for-a-pack), which I did not separate. |
| My first timeouts tripled, so an upload could resume two outage lengths after the end. | They double. |
| With a benchmark on the same cores, the delay reached 96 s. I infer that every write exceeded its first timeout, and so was sent several times. | The timeout includes twice the recent latency. A directed test shows the repetition; I did not repeat that overload. |
| After the archive had been full, three replicas became the writer within 2 s, and each began the whole backlog. All had waited in the same write. | A replica reads the head again before it takes over. |
| A recovering replica reports a lag of 0, and the alert took the minimum over all replicas. | The alert ignores 0. |
| At first half of the claims went to the replicas, so six processes made 150 packs a second. The store had no processor time for them, and the delay reached 42 and 13 s. | The workloads use one gateway. One request for each pack remains the limit of a small store. |
| **One run ended with an unreadable pack.** The proxy had damaged an object whose read began before the end of `archive_damaged_objects`, and nothing undid that. | The proxy checks the fault again after the read. That cause is inferred: the object was gone when I looked, but each of the next three runs had 1 to 13 such reads. |
| **One run's last restore did not finish** within the minute that the harness gives both. The machine had a load average of 380, and one part of the checkpoint took 13 s. | None. The restore was advancing, and the next two runs passed. |

## Results

No other run had a violation.

| Workload | Longest delay, s | Slowest refutation, ms | Verdicts: p99, ms |
|---|---|---|---|
| `archive-outages` without its faults and book | 1.6 | 338 | 252 |
| With its faults: down, silent, slow and full, for 6 s each | 18.9 | 332 | 329 |
| With its book too | 39.4, 23.2, 23.4 | 344, 472, 309 | 716, 1,039, 513 |
| `archive-leader-crashes` | 3.9, 3.9, 4.5 | 333, 117, 1,879 | 209, 97, 1,314 |
| The two followers that are first in line to write are killed | 3.2 | 83 | 42 |
| `archive-lost-responses` | 4.7, 2.2, 2.5 | 199, 108, 172 | 124, 62, 95 |
| `archive-damage`, with a successor beside the cluster | 4.0, 3.3, 3.5, 3.3, 2.3 | 262, 195, 103, 80, 127 | 111, 75, 60, 41, 49 | |
| `archive-damaged-writes`, at 50 claims a second | 3.4, 3.2 | 47, 294 | 85, 56 |
| `archive-random-faults`, at 300 | 18.2 | 462 | 5,119, with lost quorums |

The third run of `archive-leader-crashes` had a load average of 441 and a stalled disk, and sealed only 472 claims a second. In the two runs beside the benchmark, which the table omits, verdicts had a p99 of 6 and 7 s.
Verdicts are slower during an outage here. No verdict reads the archive, and I attribute that to the four cores, which then also store the packs five times and upload the backlog. Separate machines would show it.
For the same reason the upload often had not caught up in the 5 or 6 s between two outages.

## Not tested

- Amazon's S3, and a store that is limited by its link.
- Late evidence on a claim whose positions are evicted, during an outage. The workload's claims are refuted while they are open, or just afterwards.
- The delay at 50,000 claims a second. `run-book-host` records the gauge.

## Review of the unreadable pack

The failed run's data is gone, so its cause stays an inference, which three things support:

- The race was in the proxy's code, and later runs showed reads of packs in its window.
- A scratch proxy that left one pack damaged after the fault gave the same six violations and no other: the audits of all five replicas, and the restore.
- That pack was in no replica's segments. The first run had sent 99.4% of its bytes straight to the archive, which then has the only copy. No code deletes an object, and a failed read of the archive asks the peers.

The first run's restore named "pack 1" only because its last attempt had reached the deadline.

The router's `TestRepeatedFailuresBypassTheArchiveUntilAProbeSucceeds` is as strict as the test of the pause that it replaced. It has the same sequence of failures, and also fixes the probes' interval and the end of the bypass.
