# Each source agent fails while its standbys follow it, and one view needs 30 s of history.
seed: 11
duration: 200s
topology: {shards: 12, source_nodes: 3, copy_hosts: 1, monitors: 1}
workload:
  initial_records: 24000
  writes_per_second: 2000
  shard_skew: 0.9
  key_skew: 0.99
  idle_shard_fraction: 0.1
faults:
  - {at: 5s, kind: delay_apply, view: listing, shard: all, delay: 30s, duration: 170s}
  - {at: 48s, kind: corrupt_record, view: replica-a, shard: all, pick: cold, repeat: {every: 13s, times: 11}}
  - {at: 49s, kind: skip_entry, view: replica-b, shard: [0, 1, 2], pick: cold, repeat: {every: 13s, times: 11}}
  - {at: 50s, kind: kill, target: "source_agent:0", duration: 8s}
  - {at: 112s, kind: pause, target: "source_agent:1", duration: 12s}
  - {at: 180s, kind: partition, target: "source_agent:2", from: sources, duration: 14s}
