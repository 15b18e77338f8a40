# An example for three monitors on this host. See docs/alerting.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [catchup.rules.yml]

alerting:
  alertmanagers:
    - static_configs:
        - targets: ["127.0.0.1:9093"]

scrape_configs:
  # The rules expect this job name. List every monitor; they export the agents' metrics too.
  - job_name: catchup
    static_configs:
      - targets: ["127.0.0.1:7420", "127.0.0.1:7422", "127.0.0.1:7424"]
