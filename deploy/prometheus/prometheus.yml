# An example for three nodes. With TLS, add "scheme: https" and "tls_config: {ca_file: ...}" to both jobs.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # Every node's HTTP port.
  - job_name: weir
    authorization:
      credentials_file: /etc/prometheus/weir_operator_password
    static_configs:
      - targets: ["10.0.0.11:7401", "10.0.0.12:7401", "10.0.0.13:7401"]

  # Each scrape asks all members, so list only about three nodes, in different zones.
  - job_name: weir-cluster
    metrics_path: /metrics/cluster
    authorization:
      credentials_file: /etc/prometheus/weir_operator_password
    static_configs:
      - targets: ["10.0.0.11:7401", "10.0.0.12:7401", "10.0.0.13:7401"]
