# Two hours of load on a steady number of records, to compare the auditor's memory and disk over time.
# Updates re-create deleted keys, so with this mix the live records level off within half an hour.
# Needs 8 cores, 32 GiB of memory and 20 GiB of disk.
seed: 21
duration: 2h
topology: {shards: 64, source_nodes: 3, copy_hosts: 2, monitors: 3, log_retention: 2m}
workload:
  initial_records: 640000
  writes_per_second: 3000
  shard_skew: 0.5
  key_skew: 0.99
  mix: {insert: 0.005, update: 0.895, delete: 0.1}
  status_queries_per_second: 20
appliers:
  listing: {watermark: max_applied, coalesce: true}
faults:
  - {at: 10s, kind: skip_entry, view: search, shard: random, pick: cold, repeat: {every: 30s, times: 236}}
  - {at: 20s, kind: delete_record, view: replica-a, shard: random, pick: cold, repeat: {every: 30s, times: 236}}
  - {at: 30s, kind: corrupt_record, view: permissions, shard: random, pick: cold, repeat: {every: 30s, times: 236}}
  - {at: 40s, kind: skip_entry, view: listing, shard: random, pick: cold, repeat: {every: 1m, times: 118}}
  - {at: 1m, kind: delay_apply, view: replica-b, shard: random, delay: 20s, duration: 1m, repeat: {every: 5m, times: 24}}
  - {at: 295s, kind: repair, repeat: {every: 5m, times: 24}}
