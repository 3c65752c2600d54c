# An example for three nodes. With TLS, add "scheme: https" and "tls_config: {ca_file: ...}" to both jobs.
# Create its user with: weir user add prometheus --role monitor --password-file /etc/prometheus/weir_password
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # Every node's HTTP port.
  - job_name: weir
    basic_auth:
      username: prometheus
      password_file: /etc/prometheus/weir_password
    static_configs:
      - targets: ["10.0.0.11:7401", "10.0.0.12:7401", "10.0.0.13:7401"]

  # Each scrape asks all members, so list only about three nodes, in different zones.
  - job_name: weir-cluster
    metrics_path: /metrics/cluster
    basic_auth:
      username: prometheus
      password_file: /etc/prometheus/weir_password
    static_configs:
      - targets: ["10.0.0.11:7401", "10.0.0.12:7401", "10.0.0.13:7401"]
