# Flipped bits in each store, which then meet restarts, moves, other damage and repairs.
seed: 14
duration: 70s
topology: {shards: 8, source_nodes: 3, copy_hosts: 2, monitors: 3}
workload:
  initial_records: 8000
  writes_per_second: 1000
  shard_skew: 0.9
  key_skew: 0.99
  idle_shard_fraction: 0.2
  status_queries_per_second: 20
appliers:
  listing: {watermark: max_applied}
  search: {watermark: max_applied}
faults:
  - {at: 1s, kind: flip_stored_bit, view: replica-a, shard: [0, 1, 7], count: 2, pick: cold}
  - {at: 1s, kind: flip_stored_bit, view: permissions, shard: [2, 3]}
  - {at: 1s, kind: flip_stored_bit, view: listing, shard: 0, pick: hot}
  - {at: 1s, kind: flip_stored_bit, view: search, shard: [0, 1], pick: cold, repeat: {every: 10s, times: 3}}
  - {at: 1s, kind: flip_stored_bit, target: "source:1", shard: [3, 4], pick: cold}
  - {at: 8s, kind: delete_record, view: replica-a, shard: [0, 1], pick: cold}
  - {at: 8s, kind: corrupt_record, view: search, shard: 2, pick: cold}
  - {at: 30s, kind: kill, target: "copy_host:0", duration: 2s}
  - {at: 30s, kind: kill, target: "copy_agent:1", duration: 2s}
  - {at: 35s, kind: kill, target: "source_agent:1", duration: 2s}
  - {at: 40s, kind: move_shard, view: replica-a, shard: 7, target: "copy_host:0"}
  - {at: 45s, kind: repair, view: search, shard: 1}
  - {at: 55s, kind: repair}
