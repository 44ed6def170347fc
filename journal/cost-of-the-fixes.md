# What the bug fixes cost

The fixes from v0.4.0 (bd576dd) to 33722f6 cut the median rate of `end-to-end` from 7,306 to 2,312 claims a second, or by 68%. The replicas' CPU time for a claim
rose 6.5 times. The cause is the [client's read of `GetHistory`](bug-client-repeats-history-reads.md) before it signs a claim. The rate of `capacity` did not change measurably.
Later commits were not measured.

## Method

The machine was a virtual one with 32 cores of an AMD EPYC (family 25) that ran nothing else. The commits alternated three times, v0.4.0 first. Each used its own harness,
and each pair of workloads a fresh copy of the chain. A workload had a timeout of 210 s.

```sh
scripts/build-harness && bin/bcr source build --data-dir bin/chain0 --preset medium
rm -rf bin/chain && cp -a bin/chain0 bin/chain
bin/bcr-harness run workloads/capacity.json --rate 24000 --source-dir bin/chain --json
bin/bcr-harness run workloads/end-to-end.json --source-dir bin/chain --json
```

The tables list the runs in order. No run that gave figures had a violation or a false final claim. `capacity --rate 12000` was left out for lack of time.
The machine waited 30 CPU-seconds for its host in the first pair of workloads of 33722f6, and 2 to 7 in the others.

## `end-to-end`

| Figure | v0.4.0 | 33722f6, runs 1 and 2 |
|---|---|---|
| Claims a second | 6,978; 7,306; 7,409 | 2,243; 2,380 |
| Replicas' CPU time for a claim, µs | 1,274; 1,208; 1,184 | 7,948; 7,758 |
| Source's CPU time for a claim, µs | 1,383; 1,322; 1,315 | 1,564; 1,492 |
| Replicas' busy cores | 9.4; 9.3; 9.2 | 18.6; 19.2 |
| Seal p50, ms | 42; 41; 40 | 133; 124 |
| Seal p99, ms | 217; 199; 212 | 1,331; 1,337 |
| Slowest seal, ms | 1,176; 876; 964 | 7,549; 7,175 |
| Verdict p99, ms | 72; 67; 64 | 156; 162 |
| Slowest refutation, ms | 234; 287; 296 | 332; 397 |
| Finalization delay p99, ms | 1,206; 1,295; 1,257 | 1,451; 1,423 |
| Slowest from a checkpoint to `EVENTS_FOUND`, ms | 148; 201; 173 | 453; 606 |
| Share of `CLEAN`, % | 100; 100; 100 | 99.91; 100 |
| Term changes, with one leader kill | 1; 1; 1 | 1; 1 |

Every offered claim was sealed. The third run of 33722f6 gave no figures: the machine's allotted time left it a timeout of 65 s, and a run takes about 90 s.
Unlike `capacity`, this workload has keepers, default verdicts, lenders' reads, proofs from the source and closed-loop borrowers, and pins no process.

## `capacity --rate 24000`

| Figure | v0.4.0, runs 1 and 3 | 33722f6 |
|---|---|---|
| Claims a second | 14,508; 16,578 | 14,974; 16,314; 15,829 |
| Sent a second | 16,193; 17,002 | 16,197; 16,898; 16,617 |
| Never sealed, of 1,440,000 | 5,069; 752 | 6,590; 1,928; 748 |
| Replicas' CPU time for a claim, µs | 902; 854 | 885; 861; 899 |
| Seal p99, s | 29.0; 24.7 | 28.9; 24.9; 26.6 |
| Slowest seal, s | 32.6; 31.6 | 32.4; 32.3; 31.7 |
| Verdict p99, ms | 3,695; 950 | 2,005; 675; 1,313 |
| Slowest refutation, ms | 778; 630 | 743; 678; 1,044 |
| Finalization delay p99, ms | 1,291; 1,371 | 1,436; 1,380; 1,855 |
| Term changes, with one leader kill | 1; 1 | 1; 1; 1 |
| Whole run, s | 217; 207 | 195; 175; 184 |

Two runs of v0.4.0 reached the timeout after their load had ended. The first still checked its history and gave figures. The second gave none, and logged a stalled disk.
In the third run of 33722f6, 1,174 write attempts failed with `STORAGE_FAILURE`, which no other run reported. Its logs were not kept, so the cause is unknown. [Two paths](bug-slow-apply-blamed-on-disk.md) can give that reason without a disk error.

## An earlier measurement

At cbf7100 the client read the history twice for each claim. By the same method, the median of `end-to-end` was 1,672 claims a second against v0.4.0's 6,965,
with 11,536 µs of the replicas' CPU time for a claim against 1,270. `capacity` reached 14,655 to 16,067 against 15,252 to 15,796.
