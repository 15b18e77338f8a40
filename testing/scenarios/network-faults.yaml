# Pauses, partitions and clock skew of each role, while findings are open.
seed: 12
duration: 90s
topology: {shards: 8, source_nodes: 3, copy_hosts: 2, monitors: 3}
workload:
  initial_records: 8000
  writes_per_second: 500
  shard_skew: 0.9
  key_skew: 0.99
  idle_shard_fraction: 0.2
  status_queries_per_second: 20
faults:
  - {at: 1s, kind: skip_entry, view: search, shard: [0, 7], pick: cold}
  - {at: 1s, kind: skew_clock, target: "source_agent:0", offset: 10m, duration: 40s}
  - {at: 1s, kind: skew_clock, target: "source:1", offset: -10m, duration: 40s}
  - {at: 2s, kind: delay_apply, view: listing, shard: all, delay: 20s, duration: 40s}
  - {at: 5s, kind: partition, target: "copy_host:0", from: monitors, duration: 14s}
  - {at: 6s, kind: delete_record, view: replica-a, shard: [2, 3], pick: cold}
  - {at: 8s, kind: pause, target: "source_agent:1", duration: 14s}
  - {at: 22s, kind: pause, target: "copy_host:1", duration: 14s}
  - {at: 25s, kind: partition, target: "source_agent:2", from: sources, duration: 14s}
  - {at: 38s, kind: partition, target: "monitor:all", from: monitors, duration: 14s}
  - {at: 42s, kind: partition, target: "source:0", from: sources, duration: 14s}
  - {at: 55s, kind: partition, target: "copy_agent:1", duration: 14s}
  - {at: 60s, kind: partition, target: "source_agent:0", duration: 14s}
  - {at: 70s, kind: pause, target: "monitor:all", duration: 12s}
  - {at: 72s, kind: restore_old_disk, target: "source:2", age: 40s, duration: 3s}
  - {at: 75s, kind: partition, target: "copy_host:0", duration: 14s}
  - {at: 130s, kind: repair}
