# Every node fault, on each role, while two findings are open. Needs four cores.
seed: 3
duration: 200s
topology: {shards: 16, source_nodes: 3, copy_hosts: 3, monitors: 3}
workload:
  initial_records: 8000
  writes_per_second: 500
  shard_skew: 0.9
  key_skew: 0.99
  idle_shard_fraction: 0.1
  status_queries_per_second: 20
faults:
  - {at: 2s, kind: skip_entry, view: search, shard: 15, pick: cold}
  - {at: 2s, kind: corrupt_record, view: listing, shard: 2, pick: cold}
  - {at: 5s, kind: skew_clock, target: "copy_host:0", offset: -2h, duration: 30s}
  - {at: 5s, kind: skew_clock, target: "monitor:leader", offset: 1h, duration: 30s}
  - {at: 8s, kind: source_failover, shard: all}
  - {at: 12s, kind: move_shard, view: replica-b, shard: [0, 1], target: "copy_host:0"}
  - {at: 15s, kind: pause, target: "monitor:leader", duration: 12s}
  - {at: 30s, kind: partition, target: "copy_host:1", from: sources, duration: 15s}
  - {at: 35s, kind: partition, target: "monitor:leader", duration: 15s}
  - {at: 55s, kind: kill, target: "source:0", duration: 10s}
  - {at: 55s, kind: wipe_disk, target: "monitor:0", duration: 3s}
  - {at: 80s, kind: partition, target: "source:1", duration: 15s}
  - {at: 80s, kind: restore_old_disk, target: "monitor:1", age: 79s, duration: 3s}
  - {at: 105s, kind: wipe_disk, target: "source_agent:2", duration: 3s}
  - {at: 105s, kind: restore_old_disk, target: "copy_host:2", age: 20s, duration: 3s}
  - {at: 120s, kind: wipe_disk, target: "source:2", duration: 5s}
  - {at: 140s, kind: kill, target: "monitor:all", duration: 5s}
  - {at: 160s, kind: pause, target: "copy_agent:1", duration: 15s}
  - {at: 180s, kind: wipe_disk, target: "copy_host:0", duration: 3s}
  - {at: 195s, kind: repair}
