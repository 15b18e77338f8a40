# One node per role, so nothing fails over. Records are damaged while each agent is down, and a
# delayed applier reads a compacted log.
seed: 9
duration: 70s
topology: {shards: 8, source_nodes: 1, copy_hosts: 1, monitors: 1, log_retention: 10s}
workload:
  initial_records: 8000
  writes_per_second: 800
  shard_skew: 0.9
  key_skew: 0.99
  idle_shard_fraction: 0.2
  status_queries_per_second: 20
appliers:
  default: {workers: 2, watermark_interval: 500ms}
  search: {watermark: max_applied, coalesce: true}
faults:
  - {at: 1s, kind: skip_entry, view: listing, shard: 7, pick: cold}
  - {at: 1s, kind: delay_apply, view: permissions, shard: [0, 1], delay: 30s, duration: 60s}
  - {at: 8s, kind: kill, target: "copy_agent:0", duration: 6s}
  - {at: 9s, kind: delete_record, view: replica-a, shard: 2, count: 2, pick: cold}
  - {at: 9s, kind: corrupt_record, view: search, shard: 3, pick: cold}
  - {at: 9s, kind: flip_stored_bit, view: replica-b, shard: 4, pick: cold}
  - {at: 22s, kind: kill, target: "source_agent:0", duration: 15s}
  - {at: 23s, kind: skip_delete, view: replica-a, shard: 5, pick: cold}
  - {at: 23s, kind: skip_entry, view: search, shard: 0, pick: cold}
  - {at: 45s, kind: wipe_disk, target: "monitor:0", duration: 2s}
  - {at: 55s, kind: kill, target: "source:0", duration: 3s}
  - {at: 60s, kind: restore_old_disk, target: "monitor:leader", age: 58s, duration: 2s}
  - {at: 75s, kind: restore_old_disk, target: "copy_agent:0", age: 70s}
  - {at: 75s, kind: restore_old_disk, target: "source_agent:0", age: 70s}
  - {at: 110s, kind: repair}
