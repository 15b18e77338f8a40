# 32 of Ledgerfield's shards at their real size and peak rate, with 1,000 faults of each class, while a
# source agent, a monitor, a broker and a copy host fail. Needs 68 machines.
seed: 15
duration: 300s
topology:
  shards: 32
  source_nodes: 32
  load_generators: 32
  copy_hosts: 32
  monitors: 3
workload:
  initial_records: 64000000
  writes_per_second: 960000
  key_skew: 0.99
  mix: {insert: 0.02, update: 0.96, delete: 0.02}
  value_bytes: {min: 200, max: 312}
  status_queries_per_second: 1000
appliers:
  listing: {watermark: max_applied, coalesce: true}
faults:
  - {at: 10s, kind: skip_entry, view: replica-a, shard: random, pick: cold, repeat: {every: 250ms, times: 1000}}
  - {at: 10s, kind: skip_entry, view: listing, shard: random, pick: cold, repeat: {every: 250ms, times: 1000}}
  - {at: 10s, kind: delete_record, view: permissions, shard: random, pick: cold, repeat: {every: 500ms, times: 500}}
  - {at: 10s, kind: corrupt_record, view: permissions, shard: random, pick: cold, repeat: {every: 500ms, times: 500}}
  - {at: 10s, kind: flip_stored_bit, view: replica-b, shard: random, pick: cold, repeat: {every: 500ms, times: 500}}
  - {at: 10s, kind: flip_stored_bit, view: search, shard: random, pick: cold, repeat: {every: 500ms, times: 500}}
  - {at: 50s, kind: kill, target: "source_agent:1", duration: 20s}
  - {at: 110s, kind: kill, target: "monitor:leader", duration: 15s}
  - {at: 160s, kind: kill, target: "source:2", duration: 20s}
  - {at: 220s, kind: kill, target: "copy_host:3", duration: 15s}
