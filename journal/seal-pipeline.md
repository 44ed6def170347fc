# Where a claim is verified, and where its body travels

Bodies now travel in [packs](packs.md), and none inline.

A standard claim averages 150 members, and the largest is megabytes of proofs. Two choices decide what that costs:
how many replicas verify the proofs, and whether the members go through the Raft log.

Commit `cf2a7f6` has every variant behind a flag (`--verify-on-all`, `--copy-uploads`, `--inline-body-bytes`), and
`bac53e6` removes the first two. All figures are from that commit on an otherwise idle 32-core AMD EPYC machine: five
replicas pinned to 4 cores each, one disk, 8 s of load, three interleaved runs of each variant, all of which are shown.

**Standard mix**: `peak.json` at 8,000 claims/s with 10 watchers.

| Variant | Claims/s | Replica cores, all five | Seal p50, ms | Detection p50, ms |
|---|---|---|---|---|
| Inline up to 4 KiB (chosen) | all | 15.2, 14.5, 14.1 | 36, 12, 11 | 32, 21, 20 |
| Every body beside the log | all | 14.6, 14.9, 14.7 | 22, 13, 16 | 26, 21, 22 |
| Inline up to 32 KiB | all | 14.3, 13.7, 14.3 | 11, 10, 12 | 18, 19, 21 |
| Every body in the log | all | 14.5, 14.1, 14.4 | 42, 26, 32 | 32, 29, 32 |
| Verify on all replicas | 6,918, 6,709, 6,188 | 18.2, 18.4, 17.9 | 743, 860, 1,500 | 165, 149, 257 |
| `GOGC=300` | all | 13.9, 14.6, 14.2 | 11, 10, 14 | 21, 19, 21 |

**Only 10,000-member claims**: `bulk-refutation.json` at 500 claims/s.

| Variant | Million members/s | Replica cores | Detection p50, ms | Detection p99, ms | Peak RSS, MiB |
|---|---|---|---|---|---|
| Beside the log, verified once (chosen) | 4.96, 4.96, 4.95 (all) | 14.7, 14.6, 14.9 | 18, 16, 18 | 87, 82, 79 | 547 |
| In the log | 3.21, 3.12, 3.01 | 12.3, 12.2, 11.6 | 38, 41, 44 | 102, 141, 115 | 1,127 |
| Verify on all replicas | 1.91, 1.96, 1.97 | 18.3, 18.0, 18.5 | 189, 159, 184 | 534, 237, 280 | 3,111 |
| Connect copies the upload | 4.95, 4.95, 4.95 (all) | 15.1, 15.5, 15.2 | 20, 21, 21 | 129, 122, 98 | 626 |

## Decisions

**One replica verifies.** Verifying everywhere carries at most 40% of the members, because it also sends the proofs
to four peers through TLS. It would only protect against a replica that lies, which Raft does not tolerate anyway.

**Large bodies stay beside the log.** In the log they all pass through the leader, and a refutation waits behind
those already appended: throughput falls by more than a third and the median detection time doubles. That is less than
the 870 ms that the design measured on etcd, because the leader limits what it appends ahead of a refutation.

**Bodies up to 4 KiB travel inline.** Between no inline bodies and 32 KiB the differences are about as large as the
noise. I expected more: an external body costs four peer calls and an fsync before the seal, but group commit shares
them. An inline body is stored in the state database, where it is rewritten by compactions and copied with every
snapshot, and an 8 s run does not show that cost. So the smaller size stays.

**Uploads are not copied.** The server cuts `proven_members` out of the pooled request buffer before Connect decodes the
rest. By itself that saves 4% of the CPU on large claims, and a third of the detection p99.

**The garbage collector keeps its default.** `GOGC=300` gained nothing beyond the noise and added 250 MiB or more.

## A mistake

The seal of an external body first named the replica's current Raft term. A review found that this can be a
candidate's term, which the fence of a recovering replica does not exceed, so a body written to a disk that was then
lost could still have been sealed. It now names the term of the last applied entry.
