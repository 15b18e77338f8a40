# Alert rules for the monitors of the Prometheus job "catchup". See docs/alerting.md.
# runbook_url is relative to the tarball; prefix it with the URL under which you publish docs/.
groups:
  - name: catchup
    rules:
      # One monitor represents the cluster, so that three monitors do not page three times: the
      # leader, or else one with a quorum, or else any. The value is 1 if it has a quorum.
      - record: catchup:selected_monitor:quorum
        expr: |
          catchup_quorum
            and topk without (instance) (1, 2 * catchup_quorum + catchup_leader)

      # Only a monitor with a quorum can show that an incident has ended. Without one, the rule
      # repeats its previous result, so the auditor's failure resolves no alert.
      - record: catchup:incident_view_shards:max
        expr: |
          max without (instance) (
            catchup_incident_view_shards
              and ignoring (status, reason, view, host) catchup:selected_monitor:quorum
          )
          or (
            catchup:incident_view_shards:max
              unless ignoring (instance, status, reason, view, host) catchup_quorum == 1
          )

      # A finding is already confirmed, so the alert has no "for".
      - alert: CatchupMissing
        expr: catchup:incident_view_shards:max{status="MISSING"}
        labels: {severity: critical}
        annotations:
          summary: >-
            Wrong or absent records in {{ $value }} view-shard(s)
            of view {{ $labels.view }} on host {{ $labels.host }}.
          runbook_url: docs/runbook.md#missing

      # A monitor that has a quorum states no_quorum for view-shards whose findings may be lost.
      - alert: CatchupUnknown
        expr: |
          catchup:incident_view_shards:max{status="UNKNOWN", reason!~"no_quorum|rebuilding|paused|record_overdue"}
          or (
            catchup:incident_view_shards:max{reason="no_quorum"}
              and ignoring (instance, status, reason, view, host) catchup_quorum == 1
          )
        for: 2m
        labels: {severity: critical}
        annotations: &unknown_annotations
          summary: >-
            {{ $value }} view-shard(s) of view {{ $labels.view }} on host {{ $labels.host }}
            cannot be verified: {{ $labels.reason }}.
          runbook_url: docs/runbook.md#{{ $labels.reason }}

      # Without a watermark, a lost record is only ever overdue. It has waited gap_timeout already.
      - alert: CatchupRecordOverdue
        expr: |
          max without (instance) (
            catchup_overdue_records and ignoring (view) catchup:selected_monitor:quorum
          ) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} record(s) of view {{ $labels.view }} are overdue, and may be lost."
          runbook_url: docs/runbook.md#record_overdue

      # These reasons are normal after a restart and during maintenance.
      - alert: CatchupAuditSuspended
        expr: catchup:incident_view_shards:max{status="UNKNOWN", reason=~"rebuilding|paused"}
        for: 30m
        labels: {severity: warning}
        annotations: *unknown_annotations

      - alert: CatchupLagging
        expr: catchup:incident_view_shards:max{status="LAGGING"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value }} view-shard(s) of view {{ $labels.view }} on host {{ $labels.host }}
            exceed max_lag.
          runbook_url: docs/runbook.md#lagging

      # An incident whose labels keep changing, as in a crash loop, restarts every "for" above.
      - alert: CatchupNotCaughtUp
        expr: |
          sum without (status, reason, view, host) (
            catchup:incident_view_shards:max{status!="MISSING"}
          )
          unless ignoring (alertname, alertstate, severity, status, reason, view, host)
            ALERTS{alertstate="firing", alertname=~"Catchup(Unknown|RecordOverdue|AuditSuspended|Lagging|NoQuorum)"}
        for: 45m
        labels: {severity: warning}
        annotations:
          summary: View-shards have been UNKNOWN or LAGGING throughout 45 minutes, with changing causes.
          runbook_url: docs/runbook.md#unknown

      - alert: CatchupNoQuorum
        expr: max without (instance) (catchup_quorum) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No monitor has a quorum, so every verdict is UNKNOWN and no finding can open.
          runbook_url: docs/runbook.md#no_quorum

      - alert: CatchupAuditorDown
        expr: max without (instance) (up{job="catchup"}) == 0 or absent(up{job="catchup"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Prometheus can scrape no monitor, so the state of every copy is unknown.
          runbook_url: docs/runbook.md#no_quorum

      - alert: CatchupMonitorDown
        expr: |
          (up{job="catchup"} unless catchup_quorum == 1)
            and ignoring (instance) catchup_quorum == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Monitor {{ $labels.instance }} is down or outside the quorum of the others.
          runbook_url: docs/runbook.md#no_quorum

      # Monitors that are down have their own alert above.
      - alert: CatchupAgentDown
        expr: |
          max without (instance, role) (
            catchup_node_up{role="agent"} and ignoring (node, role) catchup:selected_monitor:quorum
          ) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Agent {{ $labels.node }} does not answer the monitors.
          runbook_url: docs/runbook.md#nodes

      # Shards without any source agent are UNKNOWN, and so raise CatchupUnknown.
      - alert: CatchupSourceShardsAtRisk
        expr: |
          max without (instance, ready_agents) (
            catchup_degraded_source_shards{ready_agents="1"}
              and ignoring (ready_agents) catchup:selected_monitor:quorum
          ) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shard(s) are down to one source agent."
          runbook_url: docs/runbook.md#nodes

      - alert: CatchupConfigRejected
        expr: max without (instance) (catchup_node_config_rejected) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} rejected its configuration file, and keeps the previous one.
          runbook_url: docs/runbook.md#nodes

      - alert: CatchupCertificateExpiring
        expr: |
          (max without (instance) (catchup_node_certificate_expiry_timestamp_seconds) - time()) / 86400 < 30
        labels: {severity: warning}
        annotations:
          summary: The certificate of node {{ $labels.node }} expires in {{ printf "%.0f" $value }} day(s).
          runbook_url: docs/runbook.md#nodes

      - alert: CatchupVersionsDiffer
        expr: count without (version) (count without (instance, node) (catchup_node_version)) > 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: The nodes run {{ $value }} different versions; finish the upgrade.
          runbook_url: docs/runbook.md#nodes
