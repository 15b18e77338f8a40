# ledgerfield.yaml, in which a source agent, a broker and a copy host also fail at peak load.
seed: 2
duration: 180s
topology:
  shards: 4000
  source_nodes: 3
  copy_hosts: 8
  monitors: 3
workload:
  initial_records: 8000000
  writes_per_second: 70000
  shard_skew: 1.0
  key_skew: 0.99
  hot_shards: {count: 1, writes_per_second: 30000}
  idle_shard_fraction: 0.1
  mix: {insert: 0.2, update: 0.7, delete: 0.1}
  value_bytes: {min: 200, max: 400}
  status_queries_per_second: 1000
appliers:
  listing: {watermark: max_applied, coalesce: true}
faults:
  # Skipped entries: on the hot shard, under a contiguous watermark and under max_applied.
  - {at: 10s, kind: skip_entry, view: search, shard: 0, pick: cold, repeat: {every: 5s, times: 30}}
  - {at: 10s, kind: skip_entry, view: replica-a, shard: random, pick: cold, repeat: {every: 150ms, times: 1000}}
  - {at: 10s, kind: skip_entry, view: listing, shard: random, pick: cold, repeat: {every: 150ms, times: 1000}}
  # Damage through Lucene and through RocksDB.
  - {at: 10s, kind: delete_record, view: search, shard: random, pick: cold, repeat: {every: 300ms, times: 500}}
  - {at: 10s, kind: corrupt_record, view: permissions, shard: random, pick: cold, repeat: {every: 300ms, times: 500}}
  # A whole view lags, and the monitors elect a new leader meanwhile.
  - {at: 30s, kind: delay_apply, view: replica-b, shard: all, delay: 40s, duration: 60s}
  - {at: 70s, kind: kill, target: "monitor:leader", duration: 15s}
  - {at: 45s, kind: kill, target: "source_agent:1", duration: 20s}
  - {at: 95s, kind: kill, target: "source:2", duration: 20s}
  - {at: 125s, kind: kill, target: "copy_host:3", duration: 15s}
