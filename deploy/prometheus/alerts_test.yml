# promtool test rules alerts_test.yml. Each case names every alert that fires, at a time when all is
# well or the trouble is brief, and then when it has lasted. Samples are a minute apart.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a host is lost, and then etcd
    interval: 1m
    input_series:
      - {series: 'up{job="coppice", instance="a"}', values: 1 0 1 0x20}
      - {series: 'coppice_etcd_reachable{instance="b"}', values: 1x9 0x10}
    promql_expr_test:
      - &quiet {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - expr: *firing
        eval_time: 5m
        exp_samples: [{labels: '{alertname="CoppiceHostDown"}', value: 1}]
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="CoppiceHostDown"}', value: 1}
          - {labels: '{alertname="CoppiceHostCutOff"}', value: 1}
          - {labels: '{alertname="CoppiceFleetDown"}', value: 1}
    alert_rule_test:
      - alertname: CoppiceHostDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket, job: coppice, instance: a}
            exp_annotations: {action: "Start a again, or `coppice drain` it if it is gone for good."}

  - name: one fork in 200 is slow, and then one in 20
    interval: 1m
    input_series:
      - &reachable {series: 'coppice_etcd_reachable{instance="a"}', values: 1x60}
      - {series: 'coppice_request_duration_seconds_bucket{method="Fork", le="0.2"}', values: 0+199x20 4170+190x20}
      - {series: 'coppice_request_duration_seconds_bucket{method="Fork", le="1"}', values: 0+200x41}
      - {series: 'coppice_request_duration_seconds_bucket{method="Fork", le="+Inf"}', values: 0+200x41}
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - expr: *firing
        eval_time: 40m
        exp_samples: [{labels: '{alertname="CoppiceForksSlow"}', value: 1}]

  - name: the fleet is full for a moment, and then for good
    interval: 1m
    input_series:
      - *reachable
      - {series: 'coppice_requests_total{method="Fork", result="BUDGET_EXCEEDED"}', values: 0 1x19 2+1x20}
      - {series: 'coppice_clusters_troubled{instance="a", trouble="stalled"}', values: 0 3 0x18 3x20}
      - {series: 'coppice_clusters_troubled{instance="a", trouble="behind"}', values: 2x20 30x20}
      - {series: 'coppice_clusters_troubled{instance="a", trouble="quarantined"}', values: 0x30 1x10}
      - {series: 'coppice_clusters{instance="a"}', values: 60x41}
    promql_expr_test:
      - *quiet
      - {expr: *firing, eval_time: 20m, exp_samples: []}
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CoppiceForksRefused"}', value: 1}
          - {labels: '{alertname="CoppiceClustersStalled"}', value: 1}
          - {labels: '{alertname="CoppiceClustersQuarantined"}', value: 1}
          - {labels: '{alertname="CoppiceClustersBehind"}', value: 1}

  - name: one disk fills, and others go bad
    interval: 1m
    input_series:
      - *reachable
      - {series: 'coppice_disk_free_bytes{instance="a"}', values: 100000000000-1000000000x30}
      - {series: 'coppice_disk_free_bytes{instance="b"}', values: 100000000000-1000000x30}
      - {series: 'coppice_store_damaged_blobs{instance="b"}', values: 0x20 1x10}
      - {series: 'coppice_store_packs_in_doubt{instance="a"}', values: 0x20 5x10}
      - {series: 'coppice_store_packs_in_doubt{instance="d"}', values: 0x29 5}
      - {series: 'coppice_requests_total{instance="c", method="Exec", result="DATA_LOSS"}', values: 0x25 1x5}
      - {series: 'coppice_objects_short_of_copies{instance="a"}', values: 0 4 0x8 4x20}
      - {series: 'coppice_engine_exits_total{instance="b"}', values: 2x20 3x10}
    promql_expr_test:
      - *quiet
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="CoppiceDiskFilling"}', value: 1}
          - {labels: '{alertname="CoppiceDataDamaged"}', value: 3}
          - {labels: '{alertname="CoppiceCopiesMissing"}', value: 1}
          - {labels: '{alertname="CoppiceEngineDied"}', value: 1}
