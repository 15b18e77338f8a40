# Copies are rebuilt, rewound and restored from a compacted log, and source agents restart on it.
seed: 13
duration: 70s
topology: {shards: 8, source_nodes: 3, copy_hosts: 3, monitors: 3, log_retention: 5s}
workload:
  initial_records: 4000
  writes_per_second: 1000
  shard_skew: 0.9
  key_skew: 0.99
  idle_shard_fraction: 0.2
  mix: {insert: 0.1, update: 0.7, delete: 0.2}
  status_queries_per_second: 20
appliers:
  listing: {watermark: max_applied, coalesce: true}
faults:
  - {at: 1s, kind: skip_key, view: replica-a, shard: 0, pick: hot}
  - {at: 1s, kind: skip_delete, view: search, shard: [0, 1], count: 2, pick: cold}
  - {at: 1s, kind: skip_entry, view: permissions, shard: 1, count: 20}
  - {at: 2s, kind: delay_apply, view: replica-b, shard: [0, 1, 2], delay: 25s, duration: 50s}
  - {at: 2s, kind: delay_apply, view: listing, shard: 0, delay: 25s, duration: 50s}
  - {at: 10s, kind: skip_entry, view: replica-b, shard: 1, pick: cold}
  - {at: 20s, kind: wipe_disk, target: "source_agent:0", duration: 2s}
  - {at: 25s, kind: rewind_watermark, view: permissions, shard: 0, count: 5000}
  - {at: 30s, kind: wipe_disk, target: "source_agent:1", duration: 2s}
  - {at: 35s, kind: restore_old_snapshot, view: search, shard: 2, age: 25s}
  - {at: 38s, kind: move_shard, view: permissions, shard: 1, target: "copy_host:0"}
  - {at: 40s, kind: kill, target: "source_agent:2", duration: 12s}
  - {at: 50s, kind: wipe_disk, target: "copy_host:2", duration: 2s}
  - {at: 55s, kind: restore_old_disk, target: "copy_host:1", age: 40s, duration: 2s}
  - {at: 100s, kind: repair}
