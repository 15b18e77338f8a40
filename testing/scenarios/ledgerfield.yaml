# Measures detection time over 3,030 damaged records, with 20,000 view-shards at 100,000 writes/s.
# Needs 32 cores and 80 GB of disk.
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
