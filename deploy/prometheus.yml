# For a Prometheus on the node's own machine, since metrics are served on loopback only.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: megablock
    static_configs:
      - targets: ["127.0.0.1:26660"]
        labels: { instance: north } # the node's name
