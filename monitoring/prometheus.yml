# A whole Prometheus configuration for a fleet. To use one that you already run, copy the rule file and the
# job into it. The alerts and the dashboard expect the job's name, and take `instance` to be the host.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - rules.yml

scrape_configs:
  - job_name: cotime
    scrape_interval: 10s  # Soon enough to warn of a dead daemon within 30 s of holdover, if it has no standby.
    static_configs:
      # The daemon listens on loopback until its `metrics` setting names another address.
      - targets: ["127.0.0.1:9788"]
