# Every fault of appliers and stores, each in a view-shard of its own. Needs two cores.
seed: 4
duration: 100s
topology: {shards: 16, source_nodes: 3, copy_hosts: 2, monitors: 3}
workload:
  initial_records: 8000
  writes_per_second: 500
  shard_skew: 0.9
  key_skew: 0.99
  idle_shard_fraction: 0.1
  status_queries_per_second: 20
appliers:
  listing: {watermark: max_applied, coalesce: true}
faults:
  # Shards 14 and 15 are idle.
  - {at: 2s, kind: skip_entry, view: listing, shard: [1, 15], count: 2, pick: cold}
  - {at: 2s, kind: skip_delete, view: replica-a, shard: 14, pick: cold}
  - {at: 2s, kind: skip_key, view: replica-b, shard: 0, pick: hot}
  - {at: 4s, kind: delete_record, view: permissions, shard: 2, count: 3, pick: cold}
  - {at: 4s, kind: corrupt_record, view: search, shard: 3, pick: cold}
  - {at: 4s, kind: insert_unexpected_record, view: replica-a, shard: 4}
  - {at: 4s, kind: duplicate_record, view: search, shard: 5, pick: cold}
  - {at: 6s, kind: flip_stored_bit, view: replica-b, shard: 7, pick: cold}
  - {at: 6s, kind: flip_stored_bit, view: search, shard: 6, pick: cold}
  - {at: 8s, kind: rewind_watermark, view: permissions, shard: 0, count: 200}
  - {at: 8s, kind: advance_watermark, view: replica-a, shard: 1, count: 20}
  - {at: 10s, kind: stall_worker, view: listing, shard: 0, duration: 20s}
  - {at: 12s, kind: source_failover, view: permissions, shard: 8, count: 2}
  # The last entry before a shard goes silent is the one that is lost.
  - {at: 14s, kind: skip_entry, view: search, shard: 9, pick: cold}
  - {at: 14s, kind: set_rate, shard: 9, writes_per_second: 100, count: 1}
  - {at: 15s, kind: set_rate, shard: 10, writes_per_second: 2000, duration: 5s}
  - {at: 20s, kind: restore_old_snapshot, view: replica-b, shard: 2, age: 10s}
  - {at: 70s, kind: crash_after_cursor, view: replica-a, shard: 11, count: 5, pick: cold}
  - {at: 80s, kind: repair, view: permissions, shard: 2, count: 1}
  - {at: 95s, kind: repair}
