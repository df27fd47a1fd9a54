# For `promtool test rules`: nothing fires in the first 10 minutes, and every rule does afterwards.
rule_files: [../../packaging/config/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'pairkv_cluster_buckets{state="lost"}', values: 0x10 3x10}
      - {series: 'pairkv_cluster_buckets{state="waiting"}', values: 0x10 3x10}
      - {series: 'pairkv_cluster_buckets{state="one_copy"}', values: 0x10 3x10}
      - {series: 'pairkv_cluster_nodes{state="down"}', values: 0x10 1x10}
      - {series: pairkv_cluster_eviction_suspended, values: 0x10 1x10}
      - {series: pairkv_cluster_pending_confirmations, values: 0x10 1x10}
      - {series: pairkv_cluster_failovers_total, values: 7x10 8+1x10}
      - {series: pairkv_controller_active, values: 1x10 0x10}
      - {series: pairkv_controller_halted, values: 0x10 1x10}
      - {series: pairkv_node_oldest_prepared_seconds, values: 0.01x10 60x10}
      - {series: pairkv_node_memory_used_bytes, values: 70x10 100x10}
      - {series: pairkv_node_memory_growth_limit_bytes, values: 100x20}
      - {series: pairkv_node_data_bytes, values: 1000000000x20}
      - {series: pairkv_node_disk_free_bytes, values: 3000000000x10 1000000000x10}
      - {series: pairkv_certificate_expiry_timestamp_seconds, values: 1210500x20}
      - {series: pairkv_node_feed_used_percent, values: 2x10 30x10}
      - {series: pairkv_feed_archive_gaps_total, values: 0x10 1x10}
      - {series: pairkv_node_standby_lag_seconds, values: 1x10 90x10}
      - {series: pairkv_ready, values: 1x10 0x10}
      - {series: 'pairkv_resp_request_seconds_bucket{le="0.0128"}', values: 0+60x10 600x10}
      - {series: 'pairkv_resp_request_seconds_bucket{le="0.2048"}', values: 0+60x21}
      - {series: 'pairkv_resp_request_seconds_bucket{le="+Inf"}', values: 0+60x21}
      - {series: 'pairkv_disk_sync_seconds_bucket{le="0.0128"}', values: 0+60x10 600x10}
      - {series: 'pairkv_disk_sync_seconds_bucket{le="0.2048"}', values: 0+60x21}
      - {series: 'pairkv_disk_sync_seconds_bucket{le="+Inf"}', values: 0+60x21}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 20}]
  # A healthy cluster does not hide another, and each alert names its cluster.
  - interval: 1m
    input_series:
      - {series: 'up{job="pairkv", cluster="a"}', values: 1x5}
      - {series: 'up{job="pairkv", cluster="b"}', values: 1x5}
      - {series: 'pairkv_controller_active{cluster="a"}', values: 1x5}
      - {series: 'pairkv_cluster_buckets{cluster="a", state="lost"}', values: 1x5}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="PairkvBucketsLost", cluster="a"}', value: 1}
          - {labels: '{alertname="PairkvNoActiveController", cluster="b"}', value: 1}
