# For `catchup testbed latency --source mysql`: a load that leaves a primary with 4 CPUs headroom.
# Needs an idle machine with 16 CPUs. `source_nodes` counts the source agents.
seed: 10
duration: 780s
topology: {shards: 1, source_nodes: 2, copy_hosts: 1, monitors: 1}
workload:
  initial_records: 200000
  writes_per_second: 4000
  key_skew: 0.8
  mix: {insert: 0.005, update: 0.985, delete: 0.01}
