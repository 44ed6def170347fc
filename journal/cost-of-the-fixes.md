# What the bug fixes cost

The fixes from v0.4.0 (bd576dd) to cbf7100 cut the median rate of `end-to-end` from 6,965 to 1,672 claims a second, or by 76%. The replicas' CPU time for a claim
rose 9 times. The rate of `capacity` did not change measurably. Nothing was done to win the speed back, and later commits were not measured.

## Method

The machine was a virtual one with 32 cores of an AMD EPYC (family 25) that ran nothing else. The commits alternated three times, v0.4.0 first. Each used its own harness,
and each pair of workloads a fresh copy of the chain. A workload had a timeout of 210 s.

```sh
scripts/build-harness && bin/bcr source build --data-dir bin/chain0 --preset medium
rm -rf bin/chain && cp -a bin/chain0 bin/chain
bin/bcr-harness run workloads/capacity.json --rate 24000 --source-dir bin/chain --json
bin/bcr-harness run workloads/end-to-end.json --source-dir bin/chain --json
```

The tables list the runs in order. No completed run had a violation or a false final claim. `capacity --rate 12000` was left out for lack of time.

## `end-to-end`

| Figure | v0.4.0 | cbf7100 |
|---|---|---|
| Claims a second | 7,111; 6,965; 6,956 | 1,672; 1,591; 1,680 |
| Replicas' CPU time for a claim, µs | 1,248; 1,270; 1,271 | 11,536; 11,828; 11,357 |
| Source's CPU time for a claim, µs | 1,352; 1,366; 1,368 | 1,614; 1,674; 1,614 |
| Replicas' busy cores | 9.3; 9.3; 9.3 | 20.1; 19.6; 20.1 |
| Seal p50, ms | 41; 42; 42 | 186; 191; 188 |
| Seal p99, ms | 213; 228; 233 | 2,058; 2,120; 1,972 |
| Slowest seal, ms | 1,021; 874; 924 | 10,960; 11,589; 10,702 |
| Verdict p99, ms | 71; 69; 73 | 160; 170; 161 |
| Slowest refutation, ms | 309; 375; 284 | 383; 325; 310 |
| Finalization delay p99, ms | 1,268; 1,260; 1,217 | 1,505; 1,742; 1,519 |
| Slowest from a checkpoint to `EVENTS_FOUND`, ms | 183; 226; 303 | 381; 502; 431 |
| Term changes, with one leader kill | 1; 1; 1 | 1; 3; 1 |

Every offered claim was sealed, and the share of `CLEAN` was 100%. The extra CPU time is in the replicas. Later profiles traced it to the [client's reads of `GetHistory`](bug-client-repeats-history-reads.md), of which one in two was redundant.
Unlike `capacity`, this workload has keepers, default verdicts, lenders' reads, proofs from the source and closed-loop borrowers, and pins no process.

## `capacity --rate 24000`

| Figure | v0.4.0, runs 2 and 3 | cbf7100 |
|---|---|---|
| Claims a second | 15,796; 15,252 | 16,067; 15,781; 14,655 |
| Sent a second | 16,580; 16,111 | 16,471; 16,580; 15,973 |
| Never sealed, of 1,440,000 | 1,323; 4,005 | 1,813; 2,520; 4,662 |
| Replicas' CPU time for a claim, µs | 897; 889 | 903; 889; 905 |
| Seal p99, s | 26.9; 29.5 | 27.5; 26.8; 30.1 |
| Slowest seal, s | 32.6; 33.5 | 32.0; 32.8; 32.5 |
| Verdict p99, ms | 1,174; 3,067 | 2,079; 1,257; 2,425 |
| Slowest refutation, ms | 668; 780 | 956; 765; 894 |
| Finalization delay p99, ms | 1,503; 1,505 | 1,474; 1,472; 1,451 |
| Term changes, with one leader kill | 2; 2 | 1; 1; 1 |
| Whole run, s | 184; 209 | 152; 165; 193 |

The first run of v0.4.0 reached the timeout after its load had ended, so it gave no figures and its history was not checked. In that pair of workloads the machine waited
59 CPU-seconds for its host, and in the others 8 to 29. The slowest refutation may have become slower, but the ranges overlap.
