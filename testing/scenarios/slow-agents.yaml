# At peak load, all source agents get half of the CPU time that they need, from 60 to 120 s. No view-shard may change its agent.
# Needs 32 cores, or separate machines. It fails the rules on freshness for that minute.
seed: 59
duration: 160s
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
  - {at: 10s, kind: skip_entry, view: search, shard: 0, pick: cold, repeat: {every: 5s, times: 28}}
  - {at: 10s, kind: skip_entry, view: listing, shard: random, pick: cold, repeat: {every: 500ms, times: 240}}
  - {at: 10s, kind: corrupt_record, view: permissions, shard: random, pick: cold, repeat: {every: 250ms, times: 560}}
  - {at: 50s, kind: pause, target: "source_agent:0", cpu_fraction: 0.5, duration: 70s}
  - {at: 50s, kind: pause, target: "source_agent:1", cpu_fraction: 0.5, duration: 70s}
  - {at: 50s, kind: pause, target: "source_agent:2", cpu_fraction: 0.5, duration: 70s}
  - {at: 50s, kind: pause, target: "source_agent:3", cpu_fraction: 0.5, duration: 70s}
  - {at: 50s, kind: pause, target: "source_agent:4", cpu_fraction: 0.5, duration: 70s}
  - {at: 50s, kind: pause, target: "source_agent:5", cpu_fraction: 0.5, duration: 70s}
