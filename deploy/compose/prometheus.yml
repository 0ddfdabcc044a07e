global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: megablock
    static_configs:
      - { targets: ["127.0.0.1:26660"], labels: { instance: validator0 } }
      - { targets: ["127.0.0.1:26670"], labels: { instance: validator1 } }
      - { targets: ["127.0.0.1:26680"], labels: { instance: validator2 } }
      - { targets: ["127.0.0.1:26690"], labels: { instance: validator3 } }
