# At peak load, the source agent of the hottest shard gets a third of the CPU time that it needs, from 60 to 180 s.
# Needs 32 cores, or separate machines.
seed: 59
duration: 240s
topology: {shards: 4000, source_nodes: 3, source_agents: 6, copy_hosts: 8, monitors: 3}
workload:
  initial_records: 2000000
  writes_per_second: 70000
  shard_skew: 1.0
  key_skew: 0.99
  hot_shards: {count: 1, writes_per_second: 30000}
  idle_shard_fraction: 0.1
  status_queries_per_second: 1000
appliers:
  listing: {watermark: max_applied, coalesce: true}
faults:
  - {at: 10s, kind: skip_entry, view: search, shard: 0, pick: cold, repeat: {every: 5s, times: 44}}
  - {at: 10s, kind: skip_entry, view: listing, shard: random, pick: cold, repeat: {every: 500ms, times: 400}}
  - {at: 10s, kind: corrupt_record, view: permissions, shard: random, pick: cold, repeat: {every: 250ms, times: 880}}
  - {at: 50s, kind: pause, target: "source_agent:5", cpu_fraction: 0.33, duration: 130s}
