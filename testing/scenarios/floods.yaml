# A bad deploy damages every shard of one view, and another view loses all of its
# records. Isolated faults elsewhere must still be reported on time.
seed: 11
duration: 70s
topology: {shards: 32, source_nodes: 3, copy_hosts: 2, monitors: 3}
workload:
  initial_records: 160000
  writes_per_second: 1500
  shard_skew: 0.9
  key_skew: 0.99
  idle_shard_fraction: 0.1
  status_queries_per_second: 20
appliers:
  listing: {watermark: max_applied, coalesce: true}
faults:
  - {at: 2s, kind: corrupt_record, view: search, shard: all, count: 500}
  - {at: 2s, kind: skip_entry, view: listing, shard: all, count: 300}
  - {at: 4s, kind: delete_record, view: replica-b, shard: all, count: 100000}
  - {at: 6s, kind: skip_entry, view: replica-a, shard: random, pick: cold, repeat: {every: 10s, times: 5}}
  - {at: 6s, kind: delete_record, view: permissions, shard: 31, pick: cold}
  - {at: 40s, kind: kill, target: "monitor:leader", duration: 5s}
  - {at: 68s, kind: repair, view: search, shard: all, count: 250}
  - {at: 90s, kind: repair}
