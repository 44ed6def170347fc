# The figures of v0.6.0

[docs/performance.md](../docs/performance.md) had collected figures from many builds. Its rows were measured again on 3721534b, or moved [below](#not-measured-again) if their code had changed.
[The whole book and `end-to-end`](whole-book-on-one-machine.md#third-measurement) have their own entry. No finished run had a violation.

*Busy* runs had 4 or 8 cores of a machine whose load average was 20 to 330. *Quiet* runs had 32 cores to themselves. No older build alternated with either, so a difference from an earlier figure includes that of the machines.

These rows were not repeated, because their code has only been moved since: the CPU time of [eight shards](proving-cost.md#local-changes-and-their-limit) and the [uncached proofs](uncached-proofs.md#at-a-fixed-rate).
The figures of several chains, the restore, `cluster add` and the slow writer come from the entries that the page links, and were measured with the last change to each.

## Benchmarks

All are busy, except where a row says otherwise.

| Benchmark | Runs |
|---|---|
| `Apply/book`: serial; wall, µs | 4.39, 4.84, 4.53; 6.20, 6.34, 4.78. The longest apply took 1,879, 78 and 24 ms. |
| `Apply/batch-10`: serial; wall, µs | 8.40, 8.93, 7.51; 10.45, 9.89, 7.91 |
| `Apply/reads`, a recent verdict, µs | 12.1, 10.5, 9.7 |
| `RunningSource/routed -benchtime 40000x`, one source without TLS: its µs a claim; large claims' p99, ms | 357, 307, 305; 1,270, 1,085, 1,137 |
| `ClaimHistory/mix -benchtime 40000x`, µs | 303, 306, 316 |
| `Prover/distinct` on the `medium` chain; the EVM's `Prover`, ns a member | 1,971, 1,468, 1,305; 7,893, 7,833, 7,112 |
| `VerifyMembers/10000/compressed`, ns a member | 822, 621, 647 |
| `Sweep/rate=60000/watchers=20`, with a book of 20,000 claims on the `medium` chain; `ServedCheck`, ns | 1,090, 905, 1,202; 557, 520, 583 |
| `TwoMillionWallets`: single; batch, ns | 7,113, 7,318, 7,430; 4,925, 4,806, 4,858 |
| `CertifyBook`, quiet, on 8 cores: plain; certified, s | 4.6, 4.2, 4.0; 7.4, 6.2, 6.6 |
| The same, busy, in two processes | 5.4, 6.5, 5.8, 4.4, 4.7, 5.1; **10.3, 9.7, 10.4, 9.0, 9.0, 9.5** |
| `Snapshot`, one run with 1, 3 and 10% missed: against the state; the log | 1.13, 1.07, 1.05; 1.77, 1.71, 1.69 |
| `Replay`, one run | 710 MiB, 71 µs |

## A surge

The method is that of [the earlier runs](overload.md#three-times-the-capacity-on-a-quiet-machine). No run had an election or a failed verdict.

| | Quiet, replicas of 2 cores | Busy, replicas of 1 core, and 5 for the rest |
|---|---|---|
| Capacity, claims a second | 11,202; 10,869; 10,308 | 3,817; 3,201; 1,898; 4,848; 4,590; 5,482 |
| Share of the offered load that was sent, % | 100 in each | 90; 92; 52; 100; 100; 99 |
| Goodput, % (90) | **80**; 99; 125 | 96; **87**; **86**; **75**; 105; **82** |
| Clock, % (95) | 99.0; 99.7; 99.8 | 99.7; 100.1; **87.7**; 99.4; 99.3; 98.8 |
| Recovery, s (5) | 1.2; 1.2; 0.9 | **9.2**; **9.9**; **10.3**; 2.0; 1.4; 2.1 |
| Verdict p99, ms (250) | 187; 126; 112 | **349**; **1,011**; **824**; **367**; **398**; **336** |

In the first three busy runs the generator fell behind its schedule, so their recovery probably includes its backlog. The quiet surges sealed 8,933, 10,804 and 12,876 claims a second. I did not find the cause of that spread.

## Three zones

`smoke` and `three-zones` alternated for 8 s each, [as before](wide-area.md#releasing-slots-during-the-commit).

| | Quiet: 3 cores a replica, 10,000 borrowers | Busy: 1 core, 3,500 borrowers |
|---|---|---|
| One zone, sealed a second | 20,680; 20,778; 21,047 | 3,961; 5,075; 5,555 |
| Three zones | 12,625; 17,964; 18,226 | 3,899; 5,468; 5,821 |
| Their ratio, % (90) | **61**; **86**; **87** | 98; 108; 105 |
| Clock in three zones, % | 96.2; 98.5; 96.9 | 95.3; 93.7; 94.7 |

75b89b83 had 77 to 90% on another machine. The busy runs reach only a quarter of the rate, so the page gives the quiet ones.

## Other workloads

All are busy.

| Workload | Runs |
|---|---|
| `idle-empty`, unpinned on the `small` chain: p50; p99, ms | 9.9, 23.5, 11.9, 5.6, 4.7, 4.6; 33, 229, 46, 13, 9, 11. The first three had a load average over 120, and the others about 30. |
| The same with 1 to 20 members, at 50 a second | 16.1, 16.4, 14.5, 6.6, 5.0, 5.9; 75, 72, 55, 14, 11, 10 |
| `paused-leader`: clock, % | 95.6, 95.1, 94.8. This is the whole run; the [earlier 99.5%](leader-credit.md) omitted the first 3 s. |
| `restart-loop`: clock, % | 100.1, 99.8, 100.2 |
| `bare-majority-stalled-disk`; `bare-majority-restarts`: write gap, ms | 655, 603, 648; 1,121, 1,118, 1,054 |
| `archive-leader-crashes` on SeaweedFS: longest delay, s | 2.2, 2.5, 1.1 |
| `refutation-flood` with 225 hosts, and a replica of 2 cores | **No result.** After 137 s, the generator still waited for reads of its 15 s of load, and the replica used both cores. I stopped it, and did not find the cause. [The limit of 256](bug-k5-many-hosts-stop-challenge-clock.md#the-flood-on-running-processes) was measured over 6 s. The unchanged workload of 200 hosts passed on 32 quiet cores, with the clock at 100%, and its replica used 10 of them. |

## Not measured again

The code behind these figures has changed since. Each commit is the one that recorded the figure. The time without `CLEAN` after host failures, hostile clients, a state larger than memory and the EVM backfill were [last measured](figures-v0.5.0.md) for v0.5.0.

| Figure | Target | Measured | Workload or benchmark | Commit |
|---|---|---|---|---|
| The rate of `end-to-end` with [one paying account](replica-cpu.md); with seven replicas (one run each) | 80% | 100%; 84% | `one-payer`; `--replicas 7` | 8b79524a |
| A lone claim's p99 on a quiet machine: empty; with 1 to 20 members | | 4.8 ms; 5.8 to 6.4 ms | `idle-empty`; the same at 50 a second | 8b79524a |
| [A replica's memory](apply-without-disk-reads.md) with 9M claims on 8.6M wallets (busy) | 4 GiB | 2.1 GiB | One replica, empty claims, `retained_claims` 9000000, `wallet_skew` 0 | 372bcbcb |
| Building the `full` chain on two copies of [8 shards](source-shards.md), each a machine of 8 cores: shard 0; the others (one run) | 10 min | 312 to 343 s; 215 to 266 s | `bcr source serve --shard` | 4112e8e8 |
| The Go client's CPU time a claim for its calls of [8 shards](claim-parts.md) (busy) | 150 µs | **318 to 389 µs** | `RunningSource/routed` | d25ae9e5 |
| [A claim](client-cpu.md) in TypeScript, empty; with 10,000 members (busy) | | 19 to 51 ms; 84 to 214 ms | | 8b79524a |
| A book's [summaries](lender-acceptance.md) on four chains, as a multiple of its verdicts' time | 3 | 1.06 to 1.45 | `combined.benchmark.js` | d25ae9e5 |
| A [combined verdict](combined-verdicts.md#the-same-fields-and-cores-for-each-chain) 20 ms away, against the slowest chain's: CLI; HTTP; Go; TypeScript | 1.2 | 0.97 to 1.00; 1.04 to 1.05; 1.02; 1.09 to 1.12 | the same | d25ae9e5 |
| The CLI's on loopback, with three busy chains of one core; a book over HTTP through all replicas | 1.2 | 0.97 to 1.10; 1.03 to 1.15 | the same | d25ae9e5 |
| [Several chains](several-chains.md#capacity) against one: three with a core each; four on the same three cores (busy) | | 2.5 times the claims; 24% fewer | `scripts/measure-chains` | e3fc18be |
| An idle chain on a host | | 0.21 cores and 0.6 GB | | e3fc18be |
| [Three zones](wide-area.md): seal p99 at 70% of the capacity | 1 s | 0.40 to 0.52 s | `three-zones` | d25ae9e5 |
| At 70% of the capacity, beside 249,000 to 303,000 certified verdicts a second: growth of the seal p99 | | 0.98 to 1.26 times | `certified-book` | e3fc18be |
| [Growth of a rebuild](archive-acceptance.md) with ten times as many large claims (busy) | 2 times | 1.5 to 1.7 times | `rebuild-large` | d25ae9e5 |
| A replica's disk with 6.6 GB of history (busy) | 600 MB | 465 MB | `long-history --archive file:///DIR` | d25ae9e5 |
