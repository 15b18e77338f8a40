# Stages LAGGING, MISSING and UNKNOWN in one run. Needs two cores.
seed: 1
duration: 90s
topology:
  shards: 32
  source_nodes: 3
  copy_hosts: 2
  monitors: 3
workload:
  initial_records: 20000
  writes_per_second: 1000
  shard_skew: 0.9
  key_skew: 0.99
  hot_shards: {count: 1, writes_per_second: 500}
  idle_shard_fraction: 0.1
  mix: {insert: 0.2, update: 0.7, delete: 0.1}
  value_bytes: {min: 200, max: 400}
faults:
  # Lag alone must never open a finding.
  - {at: 5s, kind: delay_apply, view: listing, shard: 1, delay: 40s, duration: 50s}
  # One record is lost in the apply path, and one in the storage engine.
  - {at: 10s, kind: skip_entry, view: search, shard: 3, pick: cold}
  - {at: 12s, kind: delete_record, view: replica-a, shard: 5, pick: cold}
  # Both findings must survive the leader election.
  - {at: 30s, kind: kill, target: "monitor:leader", duration: 10s}
  # The files of a dead host stay readable, but its verdicts must become UNKNOWN.
  - {at: 60s, kind: kill, target: "copy_host:1", duration: 15s}
  # Only a repair closes the findings.
  - {at: 85s, kind: repair, view: search, shard: all}
  - {at: 85s, kind: repair, view: replica-a, shard: all}
