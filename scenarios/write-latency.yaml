# For `catchup testbed latency`: a load that leaves three 8-core brokers headroom, and damage that
# keeps the agents narrowing. Needs 11 machines, with the source agents on their own.
seed: 8
duration: 1080s
topology:
  shards: 256
  source_nodes: 3
  copy_hosts: 3
  monitors: 1
workload:
  initial_records: 512000
  writes_per_second: 10000
  shard_skew: 0.9
  key_skew: 0.99
faults:
  - {at: 10s, kind: delete_record, view: replica-a, shard: random, pick: cold, repeat: {every: 1s, times: 1050}}
