# Baseline: v0.1.0

`v0.1.0` is commit `580c12b8a1aff3e59415e566e9e1082886589c7e`, the first one checked end to end. Later versions
are measured against it. On a fresh clone, `go test ./...` passed without cgo and `bcr demo` took 5.3 s.

## Standard workload

`bcr-harness run workloads/standard.json --json`: 1,000 claims a second for 60 s, 5 replicas, 300 watchers, the
`medium` chain, seed 1. One run on 32 cores of an AMD EPYC with one virtual disk. Builds and tests shared the
machine (load average about 120), so the latencies are pessimistic.

| Figure | Value |
|---|---|
| Sealed, refuted, final | 60,000; 1,191; 58,809 |
| False finals, violations | 0; 0 |
| Distinct scopes | 59,552 |
| Claims and members a second | 997; 153,818 |
| Longest write gap | 95 ms |
| Seal latency p50, p99, max | 17.8, 218, 454 ms |
| Detection latency p50, p99, max | 27.3, 162, 275 ms |
| Verdict latency p50, p99, max | 10.9, 173, 421 ms |
| CPU of a follower, the leader, all watchers | 1.2, 1.6, 3.2 cores |
| Largest heap of a replica | 427 MiB |
