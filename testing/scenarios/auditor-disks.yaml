# Five monitors and the agents lose their disks, one at a time and all at once, while findings are
# open. Records are damaged while their agents are down.
seed: 10
duration: 70s
topology: {shards: 8, source_nodes: 3, copy_hosts: 2, monitors: 5}
workload:
  initial_records: 8000
  writes_per_second: 500
  shard_skew: 0.9
  key_skew: 0.99
  idle_shard_fraction: 0.2
  status_queries_per_second: 20
appliers:
  listing: {watermark: max_applied}
  search: {watermark: max_applied}
faults:
  - {at: 1s, kind: skip_entry, view: replica-a, shard: [0, 7], pick: cold}
  - {at: 1s, kind: skip_entry, view: listing, shard: 2, pick: cold}
  - {at: 2s, kind: flip_stored_bit, view: listing, shard: 1, pick: cold}
  - {at: 2s, kind: flip_stored_bit, view: search, shard: 7, pick: cold}
  - {at: 10s, kind: restore_old_disk, target: "monitor:leader", age: 10s, duration: 2s}
  - {at: 12s, kind: move_shard, view: replica-a, shard: 0, target: "copy_host:1"}
  - {at: 20s, kind: wipe_disk, target: "copy_agent:0", duration: 4s}
  - {at: 21s, kind: delete_record, view: permissions, shard: [2, 3], pick: cold}
  - {at: 30s, kind: wipe_disk, target: "monitor:all", duration: 2s}
  - {at: 45s, kind: restore_old_disk, target: "source_agent:0", age: 40s, duration: 3s}
  - {at: 45s, kind: restore_old_disk, target: "copy_agent:1", age: 44s, duration: 3s}
  - {at: 46s, kind: corrupt_record, view: replica-b, shard: [4, 5], pick: cold}
  - {at: 65s, kind: restore_old_disk, target: "monitor:all", age: 25s, duration: 2s}
  - {at: 105s, kind: repair}
