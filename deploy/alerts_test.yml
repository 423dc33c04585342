# For promtool test rules: a healthy cluster raises nothing, and each alert can fire.
rule_files: [alerts.yml]
tests:
  - name: all is well
    interval: 1m
    input_series:
      - {series: 'up{job="tern", instance="a"}', values: 1x120}
      - {series: 'tern_master_leading{instance="a"}', values: 1x120}
      - {series: 'tern_master_leading{instance="b"}', values: 0x120}
      - {series: 'tern_master_fences_total{instance="a"}', values: 0x100 1x20}
      - {series: 'tern_cluster_unserved_seconds', values: 2x120}
      - {series: 'tern_cluster_repairs', values: 9000-10x120}
      - {series: 'tern_cluster_clock_offset_seconds{machine="a"}', values: -0.5x120}
      - {series: 'tern_cluster_time_in_doubt', values: 0x119 1}
      - {series: 'tern_ingest_broker_up', values: 1x119 0}
      - {series: 'tern_ingest_lag_seconds', values: 1x118 90 150}
      - {series: 'tern_ingest_lag_messages', values: 50000x120}
      - {series: 'tern_ingest_written_total', values: 0+3000000x120}
      - {series: 'tern_ingest_stalled_messages', values: 0x120}
      - {series: 'tern_ingest_lag_messages{instance="spare"}', values: 50x120} # B1139.
      - {series: 'tern_ingest_written_total{instance="spare"}', values: 0x120}
      - {series: 'tern_ingest_set_aside_total{reason="bad"}', values: 7x120}
      - {series: 'tern_store_used_bytes', values: 50x120}
      - {series: 'tern_store_size_bytes', values: 100x120}
      - {series: 'tern_store_damaged_copies_total', values: 0x120}
      - {series: 'tern_server_log_bytes', values: 110x120}
      - {series: 'tern_server_log_limit_bytes', values: 100x120}
      - {series: 'tern_server_throttled_tablets', values: 0x110 3x10}
      - {series: 'tern_call_seconds_count{method="write", instance="a"}', values: 0+1000x120}
      - {series: 'tern_call_errors_total{method="write", error="elsewhere", instance="a"}', values: 0+500x120}
      - {series: 'tern_certificate_expiry_timestamp_seconds', values: 30000000x120}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 2h, exp_samples: []}

  - name: nothing is
    interval: 1m
    input_series:
      - {series: 'up{job="tern", instance="a"}', values: 0x120}
      - {series: 'tern_master_leading', values: 0x120}
      - {series: 'tern_master_fences_total', values: 0+1x120}
      - {series: 'tern_cluster_unserved_seconds', values: 0+60x120}
      - {series: 'tern_cluster_repairs', values: 7x120}
      - {series: 'tern_cluster_needs', values: 1x120}
      - {series: 'tern_cluster_clock_offset_seconds{machine="a"}', values: 0x120}
      - {series: 'tern_cluster_clock_offset_seconds{machine="b"}', values: -3600x120}
      - {series: 'tern_cluster_time_in_doubt', values: 1x120}
      - {series: 'tern_store_full', values: 1x120}
      - {series: 'tern_store_used_bytes', values: 90x120}
      - {series: 'tern_store_size_bytes', values: 100x120}
      - {series: 'tern_store_damaged_copies_total', values: 0x100 1x20}
      - {series: 'tern_store_log_sync_seconds_bucket{le="0.5"}', values: 0x120}
      - {series: 'tern_store_log_sync_seconds_bucket{le="+Inf"}', values: 0+100x120}
      - {series: 'tern_server_log_bytes', values: 200x120}
      - {series: 'tern_server_log_limit_bytes', values: 100x120}
      - {series: 'tern_server_throttled_tablets', values: 3x120}
      - {series: 'tern_call_seconds_bucket{method="write", le="2.5"}', values: 0x120}
      - {series: 'tern_call_seconds_bucket{method="write", le="+Inf"}', values: 0+1000x120}
      - {series: 'tern_call_seconds_count{method="write", instance="a"}', values: 0+1000x120}
      - {series: 'tern_call_errors_total{method="write", error="failed", instance="a"}', values: 0+500x120}
      - {series: 'etcd_mvcc_db_total_size_in_bytes{job="tern"}', values: 90x120}
      - {series: 'etcd_server_quota_backend_bytes{job="tern"}', values: 100x120}
      - {series: 'tern_certificate_expiry_timestamp_seconds', values: 86400x120}
    promql_expr_test:
      - {expr: 'count(count by (alertname) (ALERTS{alertstate="firing"}))', eval_time: 2h, exp_samples: [{labels: '{}', value: 18}]}
    alert_rule_test:
      - alertname: TernClockOff
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: warning, machine: b}
            exp_annotations: {summary: "The clock of b is over 2 s from the cluster's time. Check NTP there."}

  - name: the masters are down, so no node can check the scraper's token
    interval: 1m
    input_series:
      - {series: 'up{job="tern", instance="a"}', values: 1x10}
      - {series: 'tern_healthy{job="tern", instance="a"}', values: 1x10}
      - {series: 'go_goroutines{job="tern", instance="a"}', values: 50x5 stale}
      - {series: 'tern_master_leading{job="tern", instance="a"}', values: 1x5 stale}
    promql_expr_test:
      - {expr: 'ALERTS', eval_time: 5m, exp_samples: []}
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 9m
        exp_samples: [{labels: '{alertname="TernNoLeader"}', value: 1}, {labels: '{alertname="TernNodeDown"}', value: 1}]

  - name: off-site copies
    interval: 1m
    input_series:
      - {series: 'tern_offsite_age_seconds{instance="fresh"}', values: 45x10}
      - {series: 'tern_offsite_age_seconds{instance="stuck"}', values: 20+60x10}
      - {series: 'tern_offsite_age_seconds{instance="empty"}', values: Inf Inf Inf Inf Inf Inf}
      - {series: 'tern_offsite_interval_seconds{instance="fresh"}', values: 30x10}
      - {series: 'tern_offsite_interval_seconds{instance="stuck"}', values: 30x10}
      - {series: 'tern_offsite_interval_seconds{instance="empty"}', values: 30x10}
    promql_expr_test:
      - expr: 'count by (instance) (ALERTS{alertstate="firing", alertname="TernOffsiteCopyOld"})'
        eval_time: 5m
        exp_samples: [{labels: '{instance="stuck"}', value: 1}, {labels: '{instance="empty"}', value: 1}]

  - name: change streams
    interval: 1m
    input_series:
      - {series: 'tern_stream_age_seconds{instance="flowing"}', values: 1 1 55 1 1 1}
      - {series: 'tern_stream_age_seconds{instance="stuck"}', values: 1+60x10}
    promql_expr_test:
      - expr: 'count by (instance) (ALERTS{alertstate="firing", alertname="TernStreamStalled"})'
        eval_time: 3m
        exp_samples: [{labels: '{instance="stuck"}', value: 1}]

  - name: a second site
    interval: 1m
    input_series:
      - {series: 'tern_replica_lag_seconds{instance="following"}', values: 2 2 55 2 2 2}
      - {series: 'tern_replica_lag_seconds{instance="stuck"}', values: 2+60x10}
    promql_expr_test:
      - expr: 'count by (instance) (ALERTS{alertstate="firing", alertname="TernReplicaBehind"})'
        eval_time: 3m
        exp_samples: [{labels: '{instance="stuck"}', value: 1}]

  - name: bridges in trouble
    interval: 1m
    input_series:
      - {series: 'up{job="tern-ingest", instance="stopped"}', values: 0x20}
      - {series: 'tern_ingest_broker_up{instance="cut off"}', values: 0x20}
      - {series: 'tern_ingest_lag_seconds{instance="slow"}', values: 0+30x20}
      - {series: 'tern_ingest_stalled_messages{instance="stuck"}', values: 9x20}
      - {series: 'tern_ingest_set_aside_total{reason="bad"}', values: 0x10 1x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing", alertname=~"TernIngest.*"})', eval_time: 20m, exp_samples: [{labels: '{}', value: 5}]}

  - name: counts from before the first scrape
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{instance="a"}', values: 0x70}
      - {series: 'tern_store_damaged_copies_total{instance="a"}', values: 1x70}
      - {series: 'tern_ingest_set_aside_total{instance="a", reason="bad"}', values: 1x70}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing", instance="a"})', eval_time: 5m, exp_samples: [{labels: '{}', value: 2}]}
      - {expr: 'ALERTS{instance="a"}', eval_time: 70m, exp_samples: []}

  - name: a long repair whose files take a minute to be counted
    interval: 1m
    input_series:
      - {series: 'tern_cluster_repairs', values: 0x59 1 9000-10x59}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing", alertname="TernRepairsStuck"}[2h])', eval_time: 2h, exp_samples: []}

  - name: trouble with relayed writes or reductions alone
    interval: 1m
    input_series:
      - {series: 'tern_call_seconds_count{method="relay.deliver", instance="a"}', values: 0+1000x20}
      - {series: 'tern_call_errors_total{method="relay.deliver", error="failed", instance="a"}', values: 0+500x20}
      - {series: 'tern_call_seconds_count{method="reduce", instance="b"}', values: 0+1000x20}
      - {series: 'tern_call_errors_total{method="reduce", error="failed", instance="b"}', values: 0+500x20}
      - {series: 'tern_call_seconds_bucket{method="relay.deliver", instance="c", le="1"}', values: 0+500x20}
      - {series: 'tern_call_seconds_bucket{method="relay.deliver", instance="c", le="5"}', values: 0+1000x20}
      - {series: 'tern_call_seconds_bucket{method="relay.deliver", instance="c", le="+Inf"}', values: 0+1000x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing", alertname=~"TernRequestsFailing|TernWritesSlow"})', eval_time: 20m, exp_samples: [{labels: '{}', value: 3}]}
