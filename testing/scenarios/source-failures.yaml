# Brokers with flipped bits become leaders and are killed. No view may be blamed for either.
seed: 15
duration: 50s
topology: {shards: 6, source_nodes: 3, copy_hosts: 1, monitors: 1}
workload:
  initial_records: 6000
  writes_per_second: 600
  idle_shard_fraction: 0.2
faults:
  - {at: 1s, kind: flip_stored_bit, target: "source:1", shard: [0, 5], pick: cold}
  - {at: 1s, kind: flip_stored_bit, target: "source:2", shard: 3, pick: cold}
  - {at: 2s, kind: skip_entry, view: search, shard: 0, pick: cold}
  - {at: 10s, kind: source_failover, shard: 0}
  - {at: 20s, kind: source_failover, view: replica-a, shard: 2, count: 3}
  - {at: 40s, kind: kill, target: "source:2", duration: 5s}
  - {at: 45s, kind: kill, target: "source_agent:0", duration: 2s}
