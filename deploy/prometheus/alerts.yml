# The rules assume one Weir cluster per Prometheus, and the jobs of prometheus.yml.
groups:
  - name: weir
    rules:
      - alert: WeirRequestsFailing
        expr: |
          sum by (operation) (rate(weir_requests_total{result=~"unavailable|overloaded"}[2m]))
            / sum by (operation) (rate(weir_requests_total[2m])) > 0.001
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Over 0.1% of {{ $labels.operation }} requests fail."
          runbook: docs/runbook.md#first-steps
      - alert: WeirRequestsShed
        expr: rate(weir_client_shed_requests_total[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sheds requests for lack of CPU."
          runbook: docs/runbook.md#first-steps
      - alert: WeirWriteLatencyHigh
        expr: |
          histogram_quantile(0.99,
            sum by (le) (rate(weir_request_duration_seconds_bucket{operation="write"}[5m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of writes is above 50 ms."
          runbook: docs/runbook.md#slow-disk
      - alert: WeirDataLoss
        expr: max(weir_cluster_failed_checks{code="DATA_LOSS"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "Some partitions lost 2 or 3 copies at once; acknowledged writes may be lost."
          runbook: docs/runbook.md#data-loss
      - alert: WeirPossibleDataLoss
        expr: max(weir_cluster_failed_checks{code="POSSIBLE_DATA_LOSS"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "A node learned late of its rollback or clone; writes are lost if a second copy was."
          runbook: docs/runbook.md#data-loss
      - alert: WeirPartitionsUnavailable
        # The minimum ignores a scraped node that is itself cut off.
        expr: min(weir_cluster_failed_checks{code="PARTITIONS_UNAVAILABLE"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some partitions have fewer than 2 reachable replicas."
          runbook: docs/runbook.md#lost-node
      - alert: WeirWritesFailing
        # Unlike WeirRequestsFailing, this finds the failures of one node in a large cluster.
        expr: max(avg_over_time(weir_cluster_failed_checks{code="WRITES_FAILING"}[2m])) > 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A node fails over 0.1% of its writes."
          runbook: docs/runbook.md#first-steps
      - alert: WeirCopiesMissing
        expr: max(weir_cluster_failed_checks{code="COPIES_MISSING"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some writes have fewer than 3 copies. Do not stop another node."
          runbook: docs/runbook.md#missing-copies
      - alert: WeirWatermarkStalled
        expr: max(weir_cluster_failed_checks{code="WATERMARK_STALLED"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The metadata of expired keys is not being collected."
          runbook: docs/runbook.md#first-steps
      - alert: WeirNodeDown
        expr: max by (node) (weir_cluster_node_state{state="down"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer its peers."
          runbook: docs/runbook.md#lost-node
      - alert: WeirNodeSlow
        expr: max by (node) (weir_cluster_node_state{state="slow"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Writes avoid {{ $labels.node }}, because it is slow."
          runbook: docs/runbook.md#slow-disk
      - alert: WeirDiskFailing
        expr: weir_store_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk."
          runbook: docs/runbook.md#full-disk
      - alert: WeirDiskFilling
        expr: weir_store_free_disk_bytes / (weir_store_free_disk_bytes + weir_store_disk_bytes) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk space left."
          runbook: docs/runbook.md#full-disk
      - alert: WeirCorruptionDetected
        expr: increase(weir_store_corruptions_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has detected corrupt data on its disk."
          runbook: docs/runbook.md#first-steps
      - alert: WeirDiskReadErrors
        expr: increase(weir_store_read_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has failed to read from its disk."
          runbook: docs/runbook.md#first-steps
      - alert: WeirMetadataQuorumLost
        expr: min(weir_cluster_failed_checks{code="METADATA_QUORUM_LOST"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The ring cannot change. Reads and writes continue."
          runbook: docs/runbook.md#lost-metadata-quorum
      - alert: WeirTransferStalled
        # The automatic abort clears the check every 30 s, so a repeated stall is not continuous.
        expr: max(avg_over_time(weir_cluster_failed_checks{code="TRANSFER_STALLED"}[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Ownership transfers make no progress."
          runbook: docs/runbook.md#stuck-transfer
      - alert: WeirHintsAccumulating
        expr: sum(min_over_time(weir_hints[10m])) > 0 and sum(deriv(weir_hints[10m])) >= 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The hint backlog does not shrink."
          runbook: docs/runbook.md#lost-node
      - alert: WeirCertificateExpired
        expr: max(weir_cluster_failed_checks{code="CERTIFICATE_EXPIRED"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "A node's certificate has expired, so new connections to it fail."
          runbook: docs/security.md#rotation
      - alert: WeirCertificateExpiring
        expr: max(weir_cluster_failed_checks{code="CERTIFICATE_EXPIRING"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A node's certificate expires soon."
          runbook: docs/security.md#rotation
      - alert: WeirReloadFailed
        expr: weir_credential_reload_failed > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use a changed secret or TLS file."
          runbook: docs/security.md#reloading
      - alert: WeirPasswordsRejected
        expr: rate(weir_auth_failures_total[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps rejecting passwords. Its log names the hosts."
          runbook: docs/security.md#monitoring
      - alert: WeirPeerHandshakesFailing
        expr: rate(weir_peer_handshake_failures_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses peer handshakes. Its log has the cause."
          runbook: docs/security.md#monitoring
      - alert: WeirHealthCheckFailing
        expr: max by (code) (weir_cluster_failed_checks{code=~"NOT_JOINED|NODE_UNKNOWN|READS_FAILING|DISK_ERROR|DISK_FULL|HANDOFF_FAILING|KEY_ERROR|CLOCK_SKEW|CLOCK_NOT_STARTED|ZONE_REDUNDANCY_LOST"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The health check {{ $labels.code }} fails."
          runbook: docs/runbook.md#first-steps
      - alert: WeirStampClockAhead
        expr: max(weir_stamp_clock_lead_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The stamp clock is {{ $value | humanizeDuration }} ahead of wall time. Check NTP on all hosts."
          runbook: docs/time.md#a-stamp-clock-ahead-of-wall-time
      - alert: WeirNodeCatchingUp
        expr: max(weir_cluster_failed_checks{code="CATCHING_UP"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A node does not count for all of its quorums. Do not stop another node."
          runbook: docs/runbook.md#first-steps
      - alert: WeirScrapeFailing
        expr: up{job="weir"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          runbook: docs/runbook.md#lost-node
      - alert: WeirClusterStatusMissing
        expr: absent(weir_cluster_failed_checks)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No node reports the health checks."
          runbook: docs/runbook.md#first-steps
