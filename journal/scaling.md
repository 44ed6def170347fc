# Scaling to 100 times the load

This page is arithmetic, not measurement. It takes 10,000 claims a second to 1,000,000, with the
standard mix (a mean of 152 members) and unit costs from about v0.2.0. None of it is built.

| Resource | Per claim | At 1M claims/s | Divides across groups? |
|---|---|---|---|
| Uploads | 152 × 210 bytes = 32 kB | 32 GB/s | Yes |
| Proof and signature checks | 152 × 0.6 µs + 60 µs = 150 µs | 150 cores | Yes |
| All replica CPU, five copies | about 1.6 ms | 1,600 cores | Yes |
| Apply, on one thread | about 50 µs | 50 threads | Only across groups |
| Storage, one copy | 152 × 28 + 244 bytes = 4.5 kB | 390 TB a day | Yes |
| Sweep feed to 300 watchers | 300 × 35 bytes | 10.5 GB/s; 35 MB/s each | Through relays |
| Counting | 300 × 2.3 µs | 690 cores; 2.3 each | Yes |

**Shard the registry by subject.** One Raft group ends at its apply thread, near 20,000 claims a second, so this load needs
about 200 groups at 5,000 each. A verdict, a refutation and late evidence each concern one subject, so each stays inside one
group and keeps P1, P2, P4 and P5 as they are. Each group runs its own challenge clock, and a commit index gains a group number.
The index is already sharded by subject.

**Keep bonds local.** An account funds a balance in the subject's group before it claims, so a seal and its settlement remain one
atomic write. A transfer between groups becomes a debit that commits a numbered receipt, and a credit that applies each receipt
once. P3 then holds for balances plus receipts in flight, which an audit can recompute from the feeds.

**Share the checkpoints.** Each group commits the same checkpoints. A freeze must reach every group, so a group would credit
its clock only under a short lease from the group that records conflicts.

**Relay the feed.** Replicas would sign each sweep batch and send it once, to a tree of untrusted relays. The signature is needed
because a relay that drops a record would otherwise advance a watermark. A designated watcher signs one watermark per group.

**Stop storing members.** Storage is the cost that does not end. The source ledger already holds every member, and judging a
claim needs only positions and the root. Rebuilding bodies from a source on demand would cut 4.5 kB to about 0.9 kB a claim, at
the price of making P1's "readable" depend on a source. Erasure-coded cold storage keeps P1, at about 1.5 copies in place of 5.
