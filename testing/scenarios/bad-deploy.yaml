# A bad deploy damages all 4,000 shards of a view. Lone faults, lag and an outage must still be told apart.
seed: 5
duration: 150s
topology: {shards: 4000, source_nodes: 1, copy_hosts: 8, monitors: 1}
workload: {initial_records: 400000, writes_per_second: 2000, shard_skew: 1.0, key_skew: 0.99, hot_shards: {count: 1, writes_per_second: 200}}
appliers:
  default: {workers: 2, watermark: contiguous, coalesce: false, watermark_interval: 1s}
faults:
  - {at: 20s, kind: delay_apply, view: listing, shard: [0,1,2,3,4,5,6,7,8,9,10,11,12], delay: 40s, duration: 70s}
  - {at: 20s, kind: corrupt_record, view: permissions, shard: all, count: 60}
  - {at: 22s, kind: skip_entry, view: search, shard: 0, count: 1, pick: cold, repeat: {every: 10s, times: 4}}
  - {at: 30s, kind: kill, target: "copy_host:5", duration: 70s}
