# promtool test rules deploy/prometheus/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster with a short outage and draining hints fires nothing
    interval: 1m
    input_series:
      - {series: 'up{job="weir",instance="a"}', values: 1x40 0 0 1x20}
      - {series: 'weir_requests_total{operation="write",result="ok"}', values: 0+600000x60}
      - {series: 'weir_requests_total{operation="write",result="unavailable"}', values: 0+1x60}
      - {series: 'weir_requests_total{operation="write",result="superseded"}', values: 0+6000x60}
      - {series: 'weir_request_duration_seconds_bucket{operation="write",le="0.01"}', values: 0+995x60}
      - {series: 'weir_request_duration_seconds_bucket{operation="write",le="0.1"}', values: 0+1000x60}
      - {series: 'weir_request_duration_seconds_bucket{operation="write",le="+Inf"}', values: 0+1000x60}
      - {series: 'weir_cluster_failed_checks{code="METADATA_QUORUM_LOST",instance="a"}', values: 0x60}
      - {series: 'weir_cluster_failed_checks{code="METADATA_QUORUM_LOST",instance="isolated"}', values: 1x60}
      - {series: 'weir_cluster_failed_checks{code="TRANSFER_STALLED"}', values: 0x39 1 0x20}
      - {series: weir_hints, values: 9000-100x60}
      - {series: weir_store_failing, values: 0x60}
      - {series: weir_credential_reload_failed, values: 0x39 1 0x20}
      - {series: weir_auth_failures_total, values: 0x39 3x20}
      - {series: 'weir_cluster_failed_checks{code="WRITES_FAILING"}', values: 0x39 1 0x20}
      - {series: 'weir_cluster_failed_checks{code="COPIES_MISSING"}', values: 0x42 1 1 0x16}
      - {series: weir_store_corruptions_total, values: 2x60}
      - {series: weir_client_shed_requests_total, values: 7x60}
      - {series: weir_store_disk_bytes, values: 80x60}
      - {series: weir_store_free_disk_bytes, values: 20x60}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[1h])
        eval_time: 60m
        exp_samples: []

  - name: each fault fires its alert
    interval: 1m
    input_series:
      - {series: 'up{job="weir",instance="a"}', values: 0x60}
      - {series: 'weir_requests_total{operation="write",result="ok"}', values: 0+1000x60}
      - {series: 'weir_requests_total{operation="write",result="unavailable"}', values: 0+5x60}
      - {series: 'weir_request_duration_seconds_bucket{operation="write",le="0.05"}', values: 0+900x60}
      - {series: 'weir_request_duration_seconds_bucket{operation="write",le="0.1"}', values: 0+1000x60}
      - {series: 'weir_request_duration_seconds_bucket{operation="write",le="+Inf"}', values: 0+1000x60}
      - {series: 'weir_cluster_failed_checks{code="METADATA_QUORUM_LOST"}', values: 1x60}
      - {series: 'weir_cluster_failed_checks{code="PARTITIONS_UNAVAILABLE"}', values: 1x60}
      - {series: 'weir_cluster_failed_checks{code="DATA_LOSS"}', values: 1x60}
      - {series: 'weir_cluster_failed_checks{code="POSSIBLE_DATA_LOSS"}', values: 1x60}
      - {series: 'weir_cluster_failed_checks{code="CLOCK_SKEW"}', values: 1x60}
      - {series: 'weir_cluster_failed_checks{code="TRANSFER_STALLED"}', values: 1x57 0 1 1}
      - {series: 'weir_cluster_node_state{node="n1",state="down"}', values: 1x60}
      - {series: 'weir_cluster_node_state{node="n2",state="slow"}', values: 1x60}
      - {series: weir_hints, values: 1+100x60}
      - {series: weir_store_failing, values: 1x60}
      - {series: weir_stamp_clock_lead_seconds, values: 3600x60}
      - {series: 'weir_cluster_failed_checks{code="CERTIFICATE_EXPIRED"}', values: 1x60}
      - {series: 'weir_cluster_failed_checks{code="CERTIFICATE_EXPIRING"}', values: 1x60}
      - {series: weir_credential_reload_failed, values: 1x60}
      - {series: weir_auth_failures_total, values: 0+5x60}
      - {series: weir_peer_handshake_failures_total, values: 0+5x60}
      - {series: 'weir_cluster_failed_checks{code="WATERMARK_STALLED"}', values: 1x60}
      - {series: weir_store_read_errors_total, values: 0x50 1x9}
      - {series: 'weir_cluster_failed_checks{code="WRITES_FAILING"}', values: 1x60}
      - {series: 'weir_cluster_failed_checks{code="COPIES_MISSING"}', values: 1x60}
      - {series: weir_store_corruptions_total, values: 0x50 1x9}
      - {series: weir_client_shed_requests_total, values: 0+5x60}
      - {series: weir_store_disk_bytes, values: 90x60}
      - {series: weir_store_free_disk_bytes, values: 10x60}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="WeirRequestsFailing"}', value: 1}
          - {labels: '{alertname="WeirRequestsShed"}', value: 1}
          - {labels: '{alertname="WeirWriteLatencyHigh"}', value: 1}
          - {labels: '{alertname="WeirPartitionsUnavailable"}', value: 1}
          - {labels: '{alertname="WeirDataLoss"}', value: 1}
          - {labels: '{alertname="WeirPossibleDataLoss"}', value: 1}
          - {labels: '{alertname="WeirWatermarkStalled"}', value: 1}
          - {labels: '{alertname="WeirStampClockAhead"}', value: 1}
          - {labels: '{alertname="WeirWritesFailing"}', value: 1}
          - {labels: '{alertname="WeirCopiesMissing"}', value: 1}
          - {labels: '{alertname="WeirDiskReadErrors"}', value: 1}
          - {labels: '{alertname="WeirNodeDown",node="n1"}', value: 1}
          - {labels: '{alertname="WeirNodeSlow",node="n2"}', value: 1}
          - {labels: '{alertname="WeirDiskFailing"}', value: 1}
          - {labels: '{alertname="WeirDiskFilling"}', value: 1}
          - {labels: '{alertname="WeirCorruptionDetected"}', value: 1}
          - {labels: '{alertname="WeirMetadataQuorumLost"}', value: 1}
          - {labels: '{alertname="WeirTransferStalled"}', value: 1}
          - {labels: '{alertname="WeirHintsAccumulating"}', value: 1}
          - {labels: '{alertname="WeirHealthCheckFailing"}', value: 1}
          - {labels: '{alertname="WeirScrapeFailing"}', value: 1}
          - {labels: '{alertname="WeirCertificateExpired"}', value: 1}
          - {labels: '{alertname="WeirCertificateExpiring"}', value: 1}
          - {labels: '{alertname="WeirReloadFailed"}', value: 1}
          - {labels: '{alertname="WeirPasswordsRejected"}', value: 1}
          - {labels: '{alertname="WeirPeerHandshakesFailing"}', value: 1}

  - name: the absence of the health checks fires an alert
    interval: 1m
    input_series: []
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="WeirClusterStatusMissing"}', value: 1}
