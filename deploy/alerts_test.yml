# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="bcr-node"}', values: "1x40"}
      - {series: 'up{job="bcr-watcher"}', values: "1x40"}
      - {series: bcr_clock_seconds, values: "0+59x40"}
      - {series: bcr_frozen, values: "0x40"}
      - {series: bcr_policy_upgrade_outstanding, values: "1x40"}
      - {series: bcr_link_blocking, values: "0x40"}
      - {series: bcr_head_age_seconds, values: "1150x40"}
      - {series: bcr_checkpoint_height, values: "0x12 32x12 64x12 96x12"}
      - {series: bcr_sweep_lag_claims, values: "5x40"}
      - {series: bcr_claims_sealed_total, values: "0+35x40"}
      - {series: bcr_raft_leader_id, values: "1x38 0 2"}
      - {series: bcr_bodies_missing, values: "0x38 3 1"}
      - {series: bcr_archive_lag_seconds, values: "2x39 7"}
      - {series: bcr_disk_available_bytes, values: "200000000000x40"}
      - {series: bcr_tls_expiry_timestamp_seconds, values: "2700000x40"}
      - {series: bcr_snapshot_required_bytes, values: "45000000000x40"}
      - {series: bcr_disk_size_bytes, values: "1000000000000x40"}
      - {series: 'bcr_requests_total{result="INVALID_PROOF"}', values: "0+100x40"}
      - {series: bcr_watcher_oldest_unswept_remaining_seconds, values: "3599x40"}
      - {series: bcr_watcher_feed_timestamp_seconds, values: "0+60x40"}
      - {series: bcr_watcher_index_faults_total, values: "0x40"}
      - {series: 'up{job="bcr-keeper"}', values: "1x40"}
      - {series: bcr_keeper_ready, values: "1x38 0 1"}
      - {series: bcr_keeper_available_balance, values: "996400000000x40"}
      - {series: bcr_keeper_escrowed_balance, values: "3600000000x40"}
      - {series: bcr_keeper_gap_blocks, values: "0x39 1"}
      - {series: bcr_keeper_unswept_blocks, values: "0x39 32"}
      - {series: bcr_keeper_swept_height, values: "0x12 32x12 64x14"}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 40m, exp_samples: []}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="bcr-node"}', values: "0x40"}
      - {series: 'up{job="bcr-watcher"}', values: "0x40"}
      - {series: bcr_clock_seconds, values: "500x40"}
      - {series: bcr_frozen, values: "1x40"}
      - {series: bcr_checkpoint_height, values: "32x40"}
      - {series: bcr_sweep_lag_claims, values: "0+35x40"}
      - {series: bcr_claims_sealed_total, values: "0+35x40"}
      - {series: bcr_raft_leader_id, values: "0x40"}
      - {series: bcr_bodies_missing, values: "1x40"}
      - {series: bcr_archive_lag_seconds, values: "0+60x40"}
      - {series: 'bcr_archive_lag_seconds{instance="recovering"}', values: "0x40"}
      - {series: bcr_archive_objects_damaged_total, values: "0x20 1x20"}
      - {series: bcr_disk_available_bytes, values: "50000000000x40"}
      - {series: bcr_tls_expiry_timestamp_seconds, values: "2500000x40"}
      - {series: bcr_snapshot_required_bytes, values: "45000000000x40"}
      - {series: bcr_disk_size_bytes, values: "1000000000000x40"}
      - {series: 'bcr_requests_total{result="OVERLOADED"}', values: "0+100x40"}
      - {series: bcr_watcher_oldest_unswept_remaining_seconds, values: "3600-60x40"}
      - {series: bcr_watcher_feed_timestamp_seconds, values: "60x40"}
      - {series: bcr_watcher_index_faults_total, values: "0+1x40"}
      - {series: 'up{job="bcr-keeper"}', values: "0x40"}
      - {series: bcr_keeper_ready, values: "0x40"}
      - {series: bcr_keeper_available_balance, values: "1000000000x40"}
      - {series: bcr_keeper_escrowed_balance, values: "3600000000x40"}
      - {series: bcr_keeper_gap_blocks, values: "1x40"}
      - {series: bcr_keeper_unswept_blocks, values: "32x40"}
      - {series: bcr_keeper_swept_height, values: "64x40"}
      - {series: 'bcr_source_unlisted_event_timestamp_seconds{contract="0xaa"}', values: "60x40"}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 40m
        exp_samples: [{labels: '{}', value: 25}]

  # The failure is at 0 s. The checkpoint's takes the longest to detect, 31 s, so the scrape at 40 s is the first to show it.
  - name: each failed link raises its alert within a minute
    interval: 10s
    input_series:
      - {series: 'bcr_link_blocking{job="chain", link="chain"}', values: "0x3 1x5"}
      - {series: 'bcr_link_blocking{job="attestors", link="attestors"}', values: "0x3 1x5"}
      - {series: 'bcr_link_blocking{job="sources", link="sources"}', values: "0x3 1x5"}
      - {series: 'bcr_link_blocking{job="checkpoint", link="checkpoint"}', values: "0x3 1x5"}
      - {series: 'bcr_link_blocking{job="replicas", link="replicas"}', values: "0x3 1x5"}
      - {series: 'bcr_link_blocking{job="keepers", link="keepers"}', values: "0x3 1x5"}
      - {series: 'bcr_link_blocking{job="indexes", link="indexes"}', values: "0x3 1x5"}
      - {series: 'bcr_link_blocking{job="watchers", link="watchers"}', values: "0x3 1x5"}
      - {series: 'bcr_link_failed_members{link="watchers"}', values: "0 0 2x5"}
      - {series: 'bcr_link_spare_members{link="watchers"}', values: "2 2 0x5"}
      - {series: bcr_head_age_seconds, values: "1800+10x6"}
      - {series: 'up{job="bcr-source"}', values: "1 0x6"}
      - {series: 'bcr_ready{job="bcr-attestor"}', values: "1 1 0x5"}
      - {series: bcr_keeper_ready, values: "1x6"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55s
        exp_samples:
          - {labels: '{alertname="BcrCleanBlocked"}', value: 8}
          - {labels: '{alertname="BcrLinkDegraded"}', value: 1}
          - {labels: '{alertname="BcrLinkWithoutSpare"}', value: 1}
          - {labels: '{alertname="BcrHeadOld"}', value: 1}
          - {labels: '{alertname="BcrDaemonDown"}', value: 1}
          - {labels: '{alertname="BcrDaemonNotReady"}', value: 1}

  - name: the view of a replica that is cut off raises no alert of a link
    interval: 10s
    input_series:
      - {series: 'bcr_link_blocking{instance="a", link="sources"}', values: "1x12"}
      - {series: 'bcr_link_blocking{instance="b", link="sources"}', values: "0x12"}
      - {series: 'bcr_link_failed_members{instance="a", link="sources"}', values: "5x12"}
      - {series: 'bcr_link_failed_members{instance="b", link="sources"}', values: "0x12"}
      - {series: 'bcr_head_age_seconds{instance="a"}', values: "4000x12"}
      - {series: 'bcr_head_age_seconds{instance="b"}', values: "900x12"}
      - {series: bcr_keeper_ready, values: "1x12"}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 2m, exp_samples: []}

  - name: a policy upgrade that is outstanding for 2 hours raises an alert until it is done
    interval: 1m
    input_series:
      - {series: bcr_policy_upgrade_outstanding, values: "1x125 0x5"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname="BcrPolicyUpgradeOutstanding", alertstate="firing"})
        eval_time: 122m
        exp_samples: [{labels: '{alertname="BcrPolicyUpgradeOutstanding"}', value: 1}]
      - {expr: 'ALERTS{alertname="BcrPolicyUpgradeOutstanding"}', eval_time: 128m, exp_samples: []}

  - name: a healthy chain hides no alert of another, and raises none itself
    interval: 1m
    input_series:
      - {series: 'up{job="bcr-node", chain="ethereum"}', values: "1x40"}
      - {series: 'bcr_link_blocking{chain="ethereum", instance="a:7401", link="sources"}', values: "0x40"}
      - {series: 'bcr_link_failed_members{chain="ethereum", link="sources"}', values: "0x40"}
      - {series: 'bcr_link_spare_members{chain="ethereum", link="sources"}', values: "4x40"}
      - {series: 'bcr_head_age_seconds{chain="ethereum"}', values: "900x40"}
      - {series: 'bcr_clock_seconds{chain="ethereum"}', values: "0+60x40"}
      - {series: 'bcr_frozen{chain="ethereum"}', values: "0x40"}
      - {series: 'bcr_checkpoint_height{chain="ethereum"}', values: "0+5x40"}
      - {series: 'bcr_keeper_ready{chain="ethereum"}', values: "1x40"}
      - {series: 'bcr_keeper_available_balance{chain="ethereum"}', values: "100x40"}
      - {series: 'bcr_keeper_escrowed_balance{chain="ethereum"}', values: "10x40"}
      - {series: 'bcr_keeper_gap_blocks{chain="ethereum", series="never-liquidated"}', values: "0x40"}
      - {series: 'up{job="bcr-node", chain="base"}', values: "1x40"}
      - {series: 'bcr_link_blocking{chain="base", instance="a:7601", link="sources"}', values: "1x40"}
      - {series: 'bcr_link_failed_members{chain="base", link="sources"}', values: "5x40"}
      - {series: 'bcr_link_spare_members{chain="base", link="sources"}', values: "0x40"}
      - {series: 'bcr_head_age_seconds{chain="base"}', values: "4000x40"}
      - {series: 'bcr_clock_seconds{chain="base"}', values: "500x40"}
      - {series: 'bcr_frozen{chain="base"}', values: "1x40"}
      - {series: 'bcr_checkpoint_height{chain="base"}', values: "32x40"}
      - {series: 'bcr_keeper_ready{chain="base"}', values: "0x40"}
      - {series: 'bcr_keeper_available_balance{chain="base"}', values: "100x40"}
      - {series: 'bcr_keeper_escrowed_balance{chain="base"}', values: "1000x40"}
      - {series: 'bcr_keeper_gap_blocks{chain="base", series="never-liquidated"}', values: "1x40"}
      - {series: 'up{job="bcr-node", chain="arbitrum"}', values: "0x40"}
    promql_expr_test:
      - expr: count by (chain) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{chain="base"}', value: 11}, {labels: '{chain="arbitrum"}', value: 3}]
      - expr: count by (chain, alertname) (ALERTS{alertstate="firing", alertname=~"BcrCleanBlocked|BcrNoReplicaAnswers|BcrNoKeeperReady"})
        eval_time: 40m
        exp_samples:
          - {labels: '{chain="base", alertname="BcrCleanBlocked"}', value: 1}
          - {labels: '{chain="base", alertname="BcrNoKeeperReady"}', value: 1}
          - {labels: '{chain="arbitrum", alertname="BcrNoReplicaAnswers"}', value: 1}
          - {labels: '{chain="arbitrum", alertname="BcrNoKeeperReady"}', value: 1}
