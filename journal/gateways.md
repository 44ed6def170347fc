# Gateways, and a fixed admission limit

Stateless work was 35% of a replica's 1,594 µs for a claim at 4bd7c43. A prototype that moved it to other machines raised
seals from about 16,600 to 26,000 a second. 56db3e3 and 6ee36c3 build that with authentication and failure handling. Only the
chosen options were built, and the changes of 6ee36c3 were not measured one by one.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Route to the replicas | The peer transport, which has mutual TLS, a version check and header copying | The client API: it may be plaintext or behind a proxy |
| Revocation | A replicated list that apply checks | A file on each replica: they could disagree |
| A claim with a bad proof | It goes to a replica without its members, whose refusal takes precedence | Refusing at the gateway: the two routes would give different reasons |
| Reads | Refused | Relaying verdicts, as the prototype did: its gain is therefore an upper bound |
| Headers after a restart | Copied again | Keeping them: after a restore they may belong to another epoch |
| Concurrency | 1,024 slots and a fair queue of 0.5 s; neither is tuned | The adaptive limit of [admission.md](admission.md): it collapsed when a peer rejoined |

At low load, gateways cost more than they save. One 15 s run each at 1,000 claims a second, with the mix of `faults.json` and no
faults, on a busy 32-core machine: two gateways lowered the replicas' CPU from 8,047 to 7,311 µs a claim, used 1.4 cores themselves,
and raised the median seal from 6.0 to 10.1 ms.

## The AVX-512 lanes

`BenchmarkVerifyMembers`, compressed form, in ns a member. Three alternating runs on a busy machine, with `GODEBUG=cpu.avx512f=off`
for the second column.

| Members | With lanes | Without |
|---|---|---|
| 100 | 1,047; 1,218; 905 | 1,619; 1,815; 1,771 |
| 10,000 | 1,307; 1,076; 1,032 | 1,479; 1,197; 1,490 |

Most members are in large claims. At 150 members a claim, the second row gives 18 to 69 µs, or 2% to 8% of the 900 µs target.
Three alternating runs of `peak.json` at 12,000 claims a second gave less: the replicas used 1,054, 1,056 and 1,059 µs a claim with the lanes, and 1,051, 1,069 and
1,094 without. That is 1.4%, under the 3% that an optimization must gain. The lanes also hash a block's events for the source, whose share of
`end-to-end.json` was not measured this way. They should be deleted unless that figure gains 3%.
