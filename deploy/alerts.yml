# Prometheus alert rules for the jobs of the prometheus.yml that bcr init writes. With its intervals, each alert of the
# bcr-links group fires within a minute of the failure. docs/monitoring.md says how to respond.
# With several chains, each target has the label chain. Every aggregation keeps it, so a healthy chain hides no other's alert.
groups:
  # Every replica reports each link. A replica that is cut off sees failures everywhere, so these rules take the best view.
  - name: bcr-links
    rules:
      - alert: BcrCleanBlocked
        expr: max by (chain, job, link) (bcr_link_blocking) == 1 and on (chain, job) min by (chain, job) (sum by (chain, job, instance) (bcr_link_blocking)) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "CLEAN is blocked by the {{ $labels.link }}. bcr cluster status names the failed processes."
      - alert: BcrLinkDegraded
        expr: min by (chain, job, link) (bcr_link_failed_members) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of the {{ $labels.link }} do not work."
      - alert: BcrLinkWithoutSpare
        expr: max by (chain, job, link) (bcr_link_spare_members) == 0 and min by (chain, job, link) (bcr_link_failed_members) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.link }} survive no further failure."
      - alert: BcrHeadOld
        expr: min by (chain, job) (bcr_head_age_seconds) > 1800
        labels: {severity: warning}
        annotations:
          summary: The attested head is over 30 minutes old. At 1 hour, no verdict is CLEAN.
      - alert: BcrNoReplicaAnswers
        expr: group by (chain) (up{job="bcr-node"}) unless on (chain) bcr_link_blocking or absent(bcr_link_blocking) unless on () up{job="bcr-node"}
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: No replica answers.
      - alert: BcrDaemonDown
        expr: up{job=~"bcr-(attestor|source|index|gateway)"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} on {{ $labels.instance }} does not answer."
      - alert: BcrDaemonNotReady
        expr: bcr_ready == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} on {{ $labels.instance }} makes no progress. Its /readyz says why."

  - name: bcr-registry
    rules:
      - alert: BcrClockStopped
        expr: max by (chain, job) (deriv(bcr_clock_seconds[2m])) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The challenge clock runs at less than half of real time, so claims do not become final.
      - alert: BcrRegistryFrozen
        expr: max by (chain, job) (bcr_frozen) == 1
        labels: {severity: critical}
        annotations:
          summary: The registry is frozen until the operator names new attestors.
      - alert: BcrPolicyUpgradeOutstanding
        expr: min by (chain, job) (bcr_policy_upgrade_outstanding) == 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: A built-in policy has a newer version, whose added markets do not count until bcr policy upgrade.
      - alert: BcrCheckpointStale
        expr: max by (chain, job) (changes(bcr_checkpoint_height[20m])) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: No checkpoint has been committed for 30 minutes.
      - alert: BcrSweepQuorumLagging
        expr: max by (chain, job) (bcr_sweep_lag_claims > increase(bcr_claims_sealed_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The designated watchers have not passed claims that were sealed more than 5 minutes ago.

  - name: bcr-replica
    rules:
      - alert: BcrReplicaDown
        expr: up{job="bcr-node"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A replica does not answer.
      - alert: BcrReplicaWithoutLeader
        expr: bcr_raft_leader_id == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A replica knows no leader.
      - alert: BcrBodiesUnderReplicated
        expr: bcr_bodies_missing > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A replica has lacked sealed packs for 15 minutes.
      - alert: BcrArchiveLagging
        expr: min by (chain, job) (bcr_archive_lag_seconds > 0) > 5 # A replica reports 0 until it has recovered.
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A restore from the archive would lose over 5 seconds of writes.
      - alert: BcrArchiveDamaged
        expr: increase(bcr_archive_objects_damaged_total[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: An object was missing or damaged in the archive.
      - alert: BcrDiskLow
        expr: bcr_disk_available_bytes < 0.1 * bcr_disk_size_bytes or bcr_disk_available_bytes < 2 * 2 ^ 30
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A replica has less than 10% or 2 GiB of its disk free.
      - alert: BcrSnapshotSpaceLow
        expr: bcr_disk_available_bytes < 1.25 * bcr_snapshot_required_bytes
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A replica will soon lack the disk space to recover from a snapshot.
      - alert: BcrTLSCertificateExpiring
        expr: bcr_tls_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A replica's TLS certificate or its authority expires within 30 days.
      - alert: BcrReplicaRefusing
        expr: sum by (chain, job, instance) (rate(bcr_requests_total{result=~"OVERLOADED|STORAGE_FAILURE|INTERNAL"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A replica keeps refusing requests because of load or a fault.

  - name: bcr-watcher
    rules:
      - alert: BcrWatcherDown
        expr: up{job="bcr-watcher"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A watcher does not answer.
      - alert: BcrWatcherLagging
        expr: bcr_watcher_oldest_unswept_remaining_seconds < 1800
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A watcher has an unresolved claim with less than 30 minutes of its window left.
      - alert: BcrWatcherDisconnected
        expr: timestamp(bcr_watcher_feed_timestamp_seconds) - bcr_watcher_feed_timestamp_seconds > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A watcher receives nothing from any replica.
      - alert: BcrWatcherIndexFaulty
        expr: increase(bcr_watcher_index_faults_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A watcher's index gave a wrong count.
  - name: bcr-source
    rules:
      - alert: BcrUnlistedEmitter
        expr: time() - max by (chain, contract) (bcr_source_unlisted_event_timestamp_seconds) < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.contract }} is not in never-liquidated, but emitted one of its events this week."

  - name: bcr-keeper
    rules:
      - alert: BcrKeeperDown
        expr: up{job="bcr-keeper"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A keeper does not answer.
      - alert: BcrKeeperNotReady
        expr: avg_over_time(bcr_keeper_ready[2m]) < 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A keeper cannot claim its ranges.
      - alert: BcrNoKeeperReady
        expr: group by (chain) (up{job="bcr-node"}) unless on (chain) bcr_keeper_ready == 1 or absent(bcr_keeper_ready == 1) unless on () up{job="bcr-node"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No keeper is ready, so no verdict stays CLEAN.
      - alert: BcrKeeperFundsLow
        expr: bcr_keeper_available_balance < on (chain) group_left () sum by (chain) (bcr_keeper_escrowed_balance)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A keeper has less available than all keepers have in escrow.
      - alert: BcrSeriesGap
        expr: min by (chain, series) (bcr_keeper_gap_blocks) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Series {{ $labels.series }} has a gap that no keeper repairs."
      - alert: BcrSeriesStalled
        expr: max by (chain, series) (bcr_keeper_unswept_blocks > 0 and changes(bcr_keeper_swept_height[2m]) == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Series {{ $labels.series }} is not swept through the checkpoint, so no verdict under it is CLEAN."
