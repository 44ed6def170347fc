# Journal

Each file records one design decision: the problem, every option with its numbers, what failed, and the choice. It describes the code of its day, and [docs/](../docs) describes today's.
Within a row, a later entry builds on an earlier one or replaces it. The files `bug-*.md` record one bug each, and are not listed.

For today's design, start with [the whole book](whole-book-with-packs.md), [apply](apply-without-disk-reads.md), [packs](packs.md) and [source shards](source-shards.md).

| Subject | Entries |
|---|---|
| **Measurements** | |
| The main job | [Baseline](baseline.md), [method](measuring-the-main-job.md), [capacity](capacity.md), [load generator](load-generator.md), [scaling by 100](scaling.md) |
| The whole book | [Workload](full-book-workload.md), [on separate machines](whole-book-on-separate-machines.md), [with packs](whole-book-with-packs.md), [on one machine](whole-book-on-one-machine.md), [the replicas' CPU time](replica-cpu.md), [a borrower's cycle](claim-cycle.md), [the other figures of v0.6.0](figures-v0.6.0.md) |
| Earlier releases | [v0.2.0](figures-v0.2.0.md), [cost of the bug fixes](cost-of-the-fixes.md), [v0.5.0](figures-v0.5.0.md), [source lines since then](source-lines.md) |
| **Claims** | |
| Protocol | [Challenge game and absence proof](challenge-game.md), [hashing](hashing.md), [head confirmation](head-confirmation.md) |
| Clients | [Failover](client-failover.md), [multiplexing](multiplexing.md), [borrower's page](borrower-page.md), [planning](planning.md), [CPU time](client-cpu.md), [avoiding slow replicas](slow-replicas.md) |
| From the upload to the log | [Seal pipeline](seal-pipeline.md), [request path](request-path.md), [gateways](gateways.md), [batches](path-pacing.md), [starved large claims](large-claim-starvation.md) |
| Bodies | [Storage](body-storage.md), [compression](body-compression.md), [packs](packs.md) |
| Series | [In the state machine](series.md), [keepers](keeper.md), [split blocks](split-blocks.md) |
| **Replicas** | |
| Raft | [Core and challenge clock](replication-core.md), [batching](replication-batching.md), [flow control](flow-control.md), [log retention](log-retention.md), [across sites](wide-area.md), [rate of the log](rate-of-the-log.md), [size of the log](log-size.md) |
| Leadership | [Slow leader](slow-leader.md), [judging by credited time](leader-credit.md) |
| Recovery | [Old and empty disks](recovery.md), [rejoin](rejoin.md), [catch-up](catch-up.md), [apply during it](returning-replica.md), [rebuild](rebuild.md), [suspension](suspension.md) |
| State | [Storage](state-machine.md), [header table](header-table.md), [aged state](state-writes.md), [claim files](claim-files.md), [claim lists](claim-lists.md), [apply thread](apply-thread.md), [apply without disk reads](apply-without-disk-reads.md), [proven set](proven-set.md) |
| Upgrades | [Rules versions](upgrades.md), [rules 5 and state format 5](format-5.md) |
| Backup and archive | [Audit and backup](audit-and-backup.md), [object store](archive-object-store.md), [the log and eviction](log-archive.md), [evicting the state](state-eviction.md), [faults](archive-faults.md), [acceptance check](archive-acceptance.md) |
| Overload | [Admission](admission.md), [refutations under bulk load](bulk-refutation.md), [connections](connections.md), [write quotas](write-quotas.md), [one admission layer](one-admission-layer.md), [hostile clients](hostile-clients.md), [oldest first and bulk reads](overload.md) |
| **Lenders** | |
| Verdicts | [Single reads](verdict-reads.md), [index](verdict-index.md), [bounded size](bounded-verdicts.md), [wallet record](wallet-record.md), [monitoring and history](verdict-monitoring.md), [certificates](certificates.md), [explorer](explorer.md), [groups and refusals](credit-questions-without-state.md), [lookback](lookback.md), [summaries](summaries.md) |
| Policies | [Chain ids](chain-ids.md), [catalog](policy-catalog.md), [versions](policy-versions.md) |
| Several chains | [Deployment](several-chains.md), [combined verdicts](combined-verdicts.md), [acceptance check](lender-acceptance.md) |
| **Sources and watchers** | |
| Sources | [Simulated chain](simulated-chain.md), [EVM source](evm-source.md), [backfill](evm-backfill.md), [header log](header-log.md), [failover and the rank of endpoints](source-failover.md), [shards](source-shards.md) |
| Proofs | [Proving](proving.md), [scheduling](prover-scheduling.md), [CPU time](proving-cost.md), [uncached files](uncached-proofs.md), [parts from shards](claim-parts.md), [fewer packets](fewer-packets.md) |
| Index | [Format](index-format.md), [build](index-build.md), [queries](index-queries.md), [groups](index-groups.md), [page verification](index-verification.md) |
| Sweep | [Feed](sweep-feed.md), [scheduling](watcher-scheduling.md), [backpressure](sweep-backpressure.md), [backlog](sweep-backlog.md), [cost of a count](watcher-cost.md), [relay](sweep-relay.md) |
| Refutations | [Which watcher refutes](refutation-stagger.md), [market crash](market-crash.md) |
| **Testing** | |
| Tools | [History checker](history-checker.md), [fault injection](fault-injection.md), [checking P6](checking-p6.md), [time of the command's tests](command-test-time.md) |
| Independent checks | [Black box](independent-check.md), [changed tests](test-review.md), [shards and leaders](promise-check-sharding-and-leaders.md), [apply and packs](promise-check-apply-and-packs.md), [the archive](review-of-the-archive.md), [decoded amounts](decoded-amounts-check.md), [lookback and summaries](promise-check-lookback-and-summaries.md), [eviction and snapshots](promise-check-eviction-and-snapshots.md), [power losses](power-losses-on-separate-machines.md), [smaller seals](promise-check-smaller-seals.md), [proofs, omissions and restores](review-of-proofs-omissions-and-restores.md), [the last changes](promise-check-final.md), [concurrent apply, assignments and the upgrade](review-of-apply-assignments-and-upgrade.md) |
