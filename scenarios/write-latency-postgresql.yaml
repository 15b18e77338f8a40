# For `catchup testbed latency --primary URL --subscriber URL`: a table whose snapshot ends well within a
# window's settling period, and a load that leaves an 8-core primary headroom.
# Needs 5 machines beside the two servers; `source_nodes` counts the source agents.
seed: 9
duration: 1570s
topology: {shards: 1, source_nodes: 2, copy_hosts: 1, monitors: 1}
workload:
  initial_records: 500000
  writes_per_second: 2000
  key_skew: 0.99
  mix: {insert: 0.005, update: 0.985, delete: 0.01}
