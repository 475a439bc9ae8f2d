# For a Prometheus in Weir's Kubernetes namespace. It finds every pod by DNS, and needs no token.
# With the Prometheus Operator, apply ../kubernetes/pod-monitor.yaml instead.
rule_files: [alerts.yaml]

scrape_configs:
  - job_name: weir
    scrape_interval: 15s
    dns_sd_configs:
      - {names: [weir-monitoring], type: A, port: 9404}
