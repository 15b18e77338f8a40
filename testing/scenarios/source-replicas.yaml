# Damages the brokers' own replicas, which are audited as the views source-0 to source-2.
seed: 1
duration: 90s
topology: {shards: 12, source_nodes: 3, copy_hosts: 1, monitors: 1}
workload:
  initial_records: 10000
  writes_per_second: 1000
  shard_skew: 0.9
  key_skew: 0.99
  hot_shards: {count: 1, writes_per_second: 200}
  idle_shard_fraction: 0.1
  mix: {insert: 0.2, update: 0.7, delete: 0.1}
  value_bytes: {min: 200, max: 400}
faults:
  # Only these replicas may be blamed, at the exact positions.
  - {at: 5s, kind: flip_stored_bit, target: "source:1", shard: [0, 1], pick: cold}
  # A newer write heals the first key. The repair is still needed: no follower can copy that batch.
  - {at: 6s, kind: flip_stored_bit, target: "source:0", shard: 2, pick: hot}
  - {at: 6s, kind: flip_stored_bit, target: "source:0", shard: 4, pick: cold}
  - {at: 70s, kind: repair, target: "source:0", shard: all}
  # The files of a stopped broker stay readable, but its verdicts must become UNKNOWN.
  - {at: 15s, kind: pause, target: "source:2", duration: 15s}
  # Replicating the log again closes the findings.
  - {at: 80s, kind: wipe_disk, target: "source:1", duration: 5s}
