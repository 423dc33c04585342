# Prometheus alert rules for one Tern cluster, whose nodes are all scraped by a job named tern.
# docs/operating/runbooks.md has an entry for each, and docs/operating/monitoring.md explains the metrics.
groups:
  - name: tern
    rules:
      - alert: TernNoLeader
        expr: absent(tern_master_leading == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No master leads, so no tablet can be recovered. Start most of the masters.

      - alert: TernTabletsUnserved
        expr: tern_cluster_unserved_seconds > 60
        labels: {severity: critical}
        annotations:
          summary: Some tablets have had no server for over a minute. Run tern check.

      - alert: TernStoreFull
        expr: tern_store_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is full, and out of new writes. Drop some data, or add storage nodes."

      - alert: TernRequestsFailing
        expr: |
          sum by (instance) (rate(tern_call_errors_total{method=~"write|relay.deliver|read|reduce", error="failed"}[5m]))
            > 0.05 * sum by (instance) (rate(tern_call_seconds_count{method=~"write|relay.deliver|read|reduce"}[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 5% of reads and writes fail on {{ $labels.instance }}. Run tern status, and read its log."

      # A node that cannot reach etcd to check the scraper's token gives only tern_healthy, so its other alerts cannot fire.
      - alert: TernNodeDown
        expr: up{job="tern"} == 0 or tern_healthy == 0 or tern_server_joined == 0 or (tern_healthy unless go_goroutines)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or cannot join the cluster. Read its log, and start it again."

      - alert: TernServersDying
        expr: sum(increase(tern_master_fences_total[30m])) >= 3
        labels: {severity: warning}
        annotations:
          summary: Three or more servers have been fenced in half an hour. The console's events say why.

      # An increase lacks what a process counted before it was first scraped. So in its first hour the whole count is taken.
      - alert: TernDiskFailing
        expr: |
          max_over_time(tern_store_failing[5m]) == 1 or increase(tern_store_damaged_copies_total[1h]) > 0
            or (tern_store_damaged_copies_total > 0 and on (job, instance) time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} fails writes, or has damaged a file. Check it, or replace it."

      - alert: TernFolderUnconfirmed
        expr: tern_cluster_unconfirmed_folder == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.store }} runs on a folder that was found empty or outdated. Start it on its own disk, or run tern forget-disk."

      - alert: TernDiskFilling
        expr: tern_store_used_bytes / tern_store_size_bytes > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is over 80% full. Add storage nodes, or keep less history."

      - alert: TernDiskSlow
        expr: histogram_quantile(0.99, rate(tern_store_log_sync_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One sync in a hundred takes over 250 ms on {{ $labels.instance }}. Check its disk."

      - alert: TernRepairsStuck
        expr: |
          tern_cluster_blocked_repairs > 0
            or (tern_cluster_repairs > 0 and tern_cluster_repairs >= tern_cluster_repairs offset 15m)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Copies are missing, and are not being rebuilt. Run tern check, and see that the storage nodes have room.

      - alert: TernWritesThrottled
        expr: tern_server_throttled_tablets > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot merge files as fast as they come, and slows its writers. Add servers."

      - alert: TernWritesSlow
        expr: histogram_quantile(0.99, sum without (method) (rate(tern_call_seconds_bucket{method=~"write|relay.deliver"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One write in a hundred takes over a second on {{ $labels.instance }}. Run tern status."

      - alert: TernLogTooLong
        expr: tern_server_log_bytes > 1.5 * tern_server_log_limit_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot flush, so its recovery would be slow. Run tern status."

      - alert: TernEtcdFilling
        expr: etcd_mvcc_db_total_size_in_bytes{job="tern"} / etcd_server_quota_backend_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The etcd member in {{ $labels.instance }} is near its quota, at which it takes no more writes."

      - alert: TernCertificateExpiring
        expr: tern_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within two weeks. Run tern certs, and copy the new one over it."

      - alert: TernOffsiteCopyOld
        expr: tern_offsite_age_seconds > tern_offsite_interval_seconds + 120
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The off-site copy is late, so a loss of the site would lose more writes. Run tern offsite status.

      - alert: TernStreamStalled
        expr: tern_stream_age_seconds > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The change streams stand still, and writes to their tables will be refused once the logs are full. Run tern status.

      - alert: TernReplicaBehind
        expr: tern_replica_lag_seconds > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A table is far behind the site that it follows, so a failover would lose more writes. Run tern status.

      - alert: TernClockOff
        expr: abs(tern_cluster_clock_offset_seconds) > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.machine }} is over 2 s from the cluster's time. Check NTP there."

      - alert: TernTimeInDoubt
        expr: tern_cluster_time_in_doubt == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The machines' clocks have leapt, and timestamps do not follow them. Run tern status, which says what to do.

      - alert: TernNeedsAPerson
        expr: tern_cluster_needs > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Something has needed a person for a quarter of an hour. Run tern status, which says what to do.

  # The bridges of tern ingest, scraped by a job named tern-ingest. docs/using/ingest.md explains their metrics.
  - name: tern-ingest
    rules:
      - alert: TernIngestDown
        expr: up{job="tern-ingest"} == 0 or tern_ingest_broker_up == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The bridge {{ $labels.instance }} has stopped, or cannot reach its broker. Read its log."

      - alert: TernIngestBehind
        expr: tern_ingest_lag_seconds > 60 or tern_ingest_stalled_messages > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The bridge {{ $labels.instance }} is over a minute behind. See that the broker keeps its messages until it catches up."

      - alert: TernIngestSetsAside
        expr: |
          increase(tern_ingest_set_aside_total[1h]) > 0
            or (tern_ingest_set_aside_total > 0 and on (job, instance) time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "The bridge {{ $labels.instance }} has set {{ $labels.reason }} messages aside. Scan its table of dead letters."
