# 20,000 view-shards on 600 copy hosts, with few records. Needs 607 machines. Cut off a tenth of the
# copy hosts from outside the testbed, from about 65 s to 105 s; see docs/development/testbed.md.
seed: 7
duration: 130s
topology:
  shards: 4000
  source_nodes: 3
  copy_hosts: 600
  monitors: 3
workload:
  initial_records: 400000
  writes_per_second: 2000
  shard_skew: 0.5
  key_skew: 0.99
  idle_shard_fraction: 0.1
  status_queries_per_second: 100
appliers:
  default: {workers: 1}
  listing: {watermark: max_applied, coalesce: true}
faults:
  - {at: 5s, kind: skip_entry, view: replica-a, shard: random, pick: cold, repeat: {every: 120ms, times: 1000}}
  - {at: 5s, kind: skip_entry, view: listing, shard: random, pick: cold, repeat: {every: 120ms, times: 1000}}
  # These end before the partition, because their detection time would include its duration.
  - {at: 5s, kind: delete_record, view: search, shard: random, pick: cold, repeat: {every: 100ms, times: 500}}
  - {at: 5s, kind: corrupt_record, view: permissions, shard: random, pick: cold, repeat: {every: 100ms, times: 500}}
  - {at: 90s, kind: kill, target: "monitor:leader", duration: 15s}
