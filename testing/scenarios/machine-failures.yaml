# Opens a finding every second and repairs none, so that faults injected from outside the testbed
# (power loss, partitions, replaced machines) always meet new and old findings. Needs 11 machines.
seed: 6
duration: 420s
topology:
  shards: 64
  source_nodes: 3
  copy_hosts: 4
  monitors: 3
workload:
  initial_records: 64000
  writes_per_second: 2000
  shard_skew: 0.9
  key_skew: 0.99
  idle_shard_fraction: 0.1
  status_queries_per_second: 100
faults:
  - {at: 2s, kind: skip_entry, view: search, shard: random, pick: cold, repeat: {every: 2s, times: 205}}
  - {at: 3s, kind: delete_record, view: replica-a, shard: random, pick: cold, repeat: {every: 2s, times: 205}}
