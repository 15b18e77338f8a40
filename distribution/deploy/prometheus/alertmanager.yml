# An example that sends one notification for each incident. See docs/alerting.md.
route:
  receiver: on-call
  group_by: ["..."]
  # An incident that spreads to more views or hosts changes its labels. Within this time, only the
  # last labels are notified.
  group_wait: 30s
  group_interval: 1m
  repeat_interval: 4h

receivers:
  - name: on-call
    webhook_configs:
      - url: http://127.0.0.1:5001/
        send_resolved: true
