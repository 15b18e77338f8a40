# The load of ledgerfield.yaml with 1,000 faults of each class, while a monitor and a source agent fail.
seed: 3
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
  - {at: 10s, kind: skip_entry, view: replica-a, shard: random, pick: cold, repeat: {every: 150ms, times: 1000}}
  - {at: 10s, kind: skip_entry, view: listing, shard: random, pick: cold, repeat: {every: 150ms, times: 1000}}
  - {at: 10s, kind: delete_record, view: permissions, shard: random, pick: cold, repeat: {every: 300ms, times: 500}}
  - {at: 10s, kind: corrupt_record, view: permissions, shard: random, pick: cold, repeat: {every: 300ms, times: 500}}
  - {at: 10s, kind: flip_stored_bit, view: replica-b, shard: random, pick: cold, repeat: {every: 300ms, times: 500}}
  - {at: 10s, kind: flip_stored_bit, view: search, shard: random, pick: cold, repeat: {every: 300ms, times: 500}}
  - {at: 45s, kind: kill, target: "source_agent:1", duration: 20s}
  - {at: 90s, kind: kill, target: "monitor:leader", duration: 15s}
