# One shard of 2M records. Each agent restarts from its checkpoint, and then a copy loses a million
# records while lone faults hit the other views. With one source agent, no other hides its restart.
seed: 5
duration: 130s
topology: {shards: 1, source_nodes: 1, copy_hosts: 1, monitors: 1}
workload:
  initial_records: 2000000
  writes_per_second: 2000
  key_skew: 0.99
  value_bytes: {min: 200, max: 200}
faults:
  - {at: 15s, kind: kill, target: "source_agent:0", duration: 5s}
  - {at: 45s, kind: kill, target: "copy_agent:0", duration: 5s}
  - {at: 80s, kind: delete_record, view: replica-b, shard: 0, count: 1000000}
  - {at: 82s, kind: skip_entry, view: replica-a, shard: 0, pick: cold, repeat: {every: 5s, times: 10}}
