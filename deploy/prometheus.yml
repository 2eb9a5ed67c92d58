# The least that Prometheus needs. Put your own machines in.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml, alerts-beamlines.yml]
scrape_configs:
  - job_name: chunkcast-cluster
    static_configs:
      - targets: ["127.0.0.1:7390"]
  - job_name: chunkcast-servers
    static_configs:
      - targets: ["10.0.0.1:7391", "10.0.0.2:7391"]
  - job_name: chunkcast-tier # leave it out if you have no archive
    static_configs:
      - targets: ["127.0.0.1:7394"]
  - job_name: chunkcast-receivers
    static_configs:
      - targets: [] # such as "10.0.1.5:7392"
  - job_name: chunkcast-gateways
    static_configs:
      - targets: [] # such as "127.0.0.1:7393"
