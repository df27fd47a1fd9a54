# Prometheus alert rules, for a scrape job named "pairkv". With several clusters, give each target
# the label "cluster". See monitoring.md.
groups:
  - name: pairkv
    rules:
      - alert: PairkvBucketsLost
        expr: max by (cluster) (pairkv_cluster_buckets{state="lost"}) > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} buckets have lost both copies."
      - alert: PairkvBucketsWaiting
        expr: max by (cluster) (pairkv_cluster_buckets{state="waiting"}) > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} buckets wait for nodes that are down. Bring those nodes back."
      - alert: PairkvConfirmationNeeded
        expr: max by (cluster) (pairkv_cluster_pending_confirmations) > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "The cluster waits for an operator. `pairkv status` names the command."
      - alert: PairkvBucketsOnOneCopy
        expr: sum by (cluster) (pairkv_cluster_buckets{state=~"one_copy|copying"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} buckets have one copy and do not serve. Start or add a node."
      - alert: PairkvNoActiveController
        expr: >-
          (count by (cluster) (up{job="pairkv"}) unless on (cluster) pairkv_controller_active == 1)
          or on () absent(pairkv_controller_active == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No controller is active, so no failure will be repaired. Check etcd."
      - alert: PairkvControllerHalted
        expr: max by (cluster) (pairkv_controller_halted) > 0
        labels: {severity: page}
        annotations:
          summary: "etcd has lost confirmed changes, so the controller repairs nothing."
      - alert: PairkvEvictionSuspended
        expr: max by (cluster) (pairkv_cluster_eviction_suspended) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The active controller cannot reach most nodes. Check the network."
      - alert: PairkvTradeUndecided
        expr: pairkv_node_oldest_prepared_seconds > 5
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "A trade has held its locks on {{ $labels.instance }} for {{ $value }} s."
      - alert: PairkvMemoryFull
        expr: pairkv_node_memory_used_bytes > 0.99 * pairkv_node_memory_growth_limit_bytes
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses new data. Delete keys or add nodes."
      - alert: PairkvMemoryHigh
        expr: >-
          pairkv_node_memory_used_bytes > 0.8 * pairkv_node_memory_growth_limit_bytes
          or pairkv_process_resident_memory_bytes > 0.9 * pairkv_node_memory_limit_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is near its memory limit. Add nodes."
      - alert: PairkvDiskSpaceLow
        expr: pairkv_node_disk_free_bytes < pairkv_node_data_bytes + 256 * 1024 * 1024
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of free disk space."
      - alert: PairkvCertificateExpiring
        expr: pairkv_certificate_expiry_timestamp_seconds - time() < 14 * 24 * 3600
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.file }} file of {{ $labels.instance }} expires within 14 days."
      - alert: PairkvNodeDown
        expr: max by (cluster) (pairkv_cluster_nodes{state="down"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes are down. Restart or remove them."
      - alert: PairkvProcessNotReady
        expr: up{job="pairkv"} == 0 or pairkv_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is unreachable or not ready."
      - alert: PairkvRequestsLate
        expr: >-
          histogram_quantile(0.99, sum by (cluster, le) (rate(pairkv_node_request_seconds_bucket[2m]))) > 0.1
          or histogram_quantile(0.99, sum by (cluster, le) (rate(pairkv_resp_request_seconds_bucket{operation!="scan"}[2m]))) > 0.1
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "The slowest 1% of the requests take over {{ $value | humanizeDuration }}."
      - alert: PairkvDiskSlow
        expr: histogram_quantile(0.9, rate(pairkv_disk_sync_seconds_bucket[2m])) > 0.02
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: "A tenth of the syncs of {{ $labels.instance }} take over {{ $value | humanizeDuration }}."
      - alert: PairkvFrequentFailovers
        expr: increase(max by (cluster) (pairkv_cluster_failovers_total)[15m:30s]) > 5
        labels: {severity: ticket}
        annotations:
          summary: "More than 5 failovers in 15 minutes. `pairkv status` lists their reasons."
      - alert: PairkvFeedBacklog
        expr: pairkv_node_feed_used_percent > 25 or pairkv_node_feed_oldest_seconds > 60
        labels: {severity: page}
        annotations:
          summary: "The feed of {{ $labels.instance }} is not being archived, and will get a gap."
      - alert: PairkvFeedGap
        expr: increase(pairkv_feed_archive_gaps_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "The feed has a gap. Take a backup."
      - alert: PairkvStandbyBehind
        expr: pairkv_node_standby_lag_seconds > 60
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The standby lacks the last {{ $value | humanizeDuration }} of its source."
