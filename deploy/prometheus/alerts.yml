# Examples to start from. "page" is for what loses work or stops training, and "ticket" can wait.
groups:
  - name: coppice
    rules:
      - alert: CoppiceHostDown
        expr: up{job="coppice"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          action: Start {{ $labels.instance }} again, or `coppice drain` it if it is gone for good.

      - alert: CoppiceFleetDown
        expr: absent(coppice_etcd_reachable == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          action: No host can take requests. `coppice doctor` says whether hosts or etcd are at fault.

      - alert: CoppiceEtcdFilling
        expr: max(coppice_etcd_used_bytes / coppice_etcd_quota_bytes) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          action: Forks and commands stop at three quarters. Start any hosts that are down, or prune.

      - alert: CoppiceHostCutOff
        expr: coppice_etcd_reachable == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          action: Mend the network between {{ $labels.instance }} and etcd.

      - alert: CoppiceDataDamaged
        expr: >
          coppice_store_damaged_blobs > 0 or
          min_over_time(coppice_store_packs_in_doubt[2m]) > 0 or
          sum without (method, result) (increase(coppice_requests_total{result="DATA_LOSS"}[10m])) > 0
        labels: {severity: page}
        annotations:
          action: Run `coppice check`, and test the disk of {{ $labels.instance }}.

      - alert: CoppiceCopiesMissing
        expr: coppice_objects_short_of_copies > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          action: Checkpoints of {{ $labels.instance }} are on too few hosts. Look for a full disk.

      - alert: CoppiceDiskFilling
        expr: predict_linear(coppice_disk_free_bytes[30m], 2 * 3600) < 5 * 2^30
        for: 10m
        labels: {severity: page}
        annotations:
          action: Prune clusters, or make room on {{ $labels.instance }}, within two hours.

      - alert: CoppiceEngineDied
        expr: increase(coppice_engine_exits_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          action: The log of {{ $labels.instance }} says why. If for want of memory, lower --memory.

      - alert: CoppiceForksSlow
        expr: >
          histogram_quantile(0.99,
            sum by (le) (rate(coppice_request_duration_seconds_bucket{method="Fork"}[5m]))) > 0.2
        for: 10m
        labels: {severity: ticket}
        annotations:
          action: A fork waits for etcd's disk and for a CPU. Look at those, and coppice_pressure_ratio.

      - alert: CoppiceForksRefused
        expr: sum(rate(coppice_requests_total{method="Fork", result=~"BUDGET_EXCEEDED|OVERLOADED"}[5m])) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          action: The fleet is full. Add hosts, or prune. Give clusters a TTL, so that none are left.

      - alert: CoppiceClustersStalled
        expr: coppice_clusters_troubled{trouble="stalled"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          action: Run `coppice status` to see what those on {{ $labels.instance }} wait for.

      - alert: CoppiceClustersQuarantined
        expr: coppice_clusters_troubled{trouble="quarantined"} > 0
        labels: {severity: ticket}
        annotations:
          action: A guest on {{ $labels.instance }} found a bug in the engine. See `coppice status`.

      - alert: CoppiceClustersBehind
        expr: coppice_clusters_troubled{trouble="behind"} / ignoring (trouble) coppice_clusters > 0.25
        for: 15m
        labels: {severity: ticket}
        annotations:
          action: Live clusters on {{ $labels.instance }} lack CPU. Add hosts, or use stepped clocks.
