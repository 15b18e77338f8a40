# Many PostgreSQL tables on one slot

## Problem

A source was one table, with its own slot and WAL sender in each agent. Each sender decodes the whole WAL, so 32 shards on a
server meant 64 slots and 64 decodings, and 4,000 shards meant 4,000 clusters. Options marked "not built" were rejected by
reasoning alone.

## One feed, with tables at different positions

A table can be behind the slot (it is scanned, transferred or locked) or ahead of it (a later checkpoint, a peer's state).

| Option | Assessment |
|---|---|
| Stop the feed while any table is scanned | One rewritten table makes every shard `UNKNOWN` for minutes. Not built |
| Apply the feed during the scan, and skip the scanned rows that it has written | No buffer, but a shard's positions would decrease. Not built |
| A temporary slot for each scan | A second decoding, and a hand-over between two slots at an exact position. Not built |
| Rewind the slot for a table that has failed | The others wait while minutes of WAL are decoded again. Not built |
| A channel for each table, which moves to a temporary file while nobody reads it | Chosen. To its follower, a channel is a slot of its own, so the merge and the DDL rules did not change |

The price is documents in nameless files on the agent, as for large transactions, up to `max_retained_wal_mib`.

- The server describes a relation once per connection. The router keeps those messages for channels that open later. A follower
  decodes one only before a change that it does not skip, because an older one may lack a column.
- A snapshot skips every commit below its visibility barrier. A running feed may have carried one write of a table, and omitted
  the next while the table was unpublished; applying the first would undo the scan.
- A shared slot spools the open transactions of every published table, since a table that joins needs them whole.
- One publication serves all tables: the one that has the most of them. A list cannot be changed without a new connection,
  which ends a temporary slot, and the server refuses two column lists for one table.
- The slot is released through the oldest checkpoint of its shards. A failing table stops counting at half of the WAL limit.
- Three catalog queries per table and read would be 1,500 per second for 250 tables. One query now hashes the `xmin` of each
  table's catalog rows, and only a changed table is read again.

## Servers

`source.servers` belongs to the configuration, not to the connector's options. Copy agents must compute the assignment without
the URLs, which may be secrets. Each server then gets its own thread, so a server that hangs delays no other; a reader that
multiplexed servers would have had to call the sink from several threads. A checkpoint is bound to its own server's options, so
a new server or shard discards no other history.

A second table is a further range of shards. Giving each view its own table, with shard numbers from 0, would change every
message that names a shard. Not built.

## Copies

A subscriber or a standby uses the same router. It scans a table within one read, because a reset shard must be complete when the
read ends. So the rescan of one table, as after DDL, delays the other shards of that copy. The scrub rotates through the tables:
the end of a pass waits for the next round, which for 32 tables in turn would have been most of the period.

## The file

`for_each` is expanded while the YAML tree is read, so it works in every list, and an error names both the template's line and
the inventory's. A template engine was not used: its errors would name lines of a file that nobody wrote.

The check for a view-shard with two owners compared every pair of copies, and now uses one bit set per view.

| File (three runs, 8 shared cores, load average 228 on 32) | First load in a new JVM | Reload | `check-config` (0.8 to 0.9 s for a minimal file) |
|---|---|---|---|
| `examples/fleet`: 81 lines, an inventory of 712, and 500 copies | 1.5 to 2.1 s | 0.3 to 0.4 s | 1.8 to 2.1 s |
| One RocksDB copy for each of 20,000 view-shards | 2.3 to 2.4 s | 0.7 to 0.8 s | 2.4 to 3.4 s |

**The target of 1 s is missed for the first load**, and was not measured on a quiet machine. Its profile is flat, and mostly code
that runs for the first time: the JDBC URLs 18%, CEL 12%, the lookup of a service provider 7%. None of these was tuned.

## Measurements

`TMPDIR=/dev/shm CATCHUP_JAVA_OPTIONS=-Xmx4g testing/benchmarks/postgresql/sharded_source.py`, one run of each size. Both servers,
the load and all four nodes shared 8 cores with other work (load average 87 to 123 on 32).

| | 32 shards, 16M rows, 30,000 writes/s (three minutes) | 250 shards, 1M rows, 10,000 writes/s (one minute, `-Xmx2g`) |
|---|---|---|
| Slots on the primary | 2 | 2 |
| Cores per source agent | 0.19 to 0.30 | 0.19 |
| Cores of the primary for both agents | 0.36 to 0.38 | 0.26 |
| Polled verdicts that were `CAUGHT_UP` | All 11,424 | All 29,500 |
| Age of a verdict: median, maximum | 1.3 s, 1.9 s | 1.3 s, 2.7 s |
| Until both source agents follow every shard, with a budget of 500 MiB/s | 118 s | 69 s |
| Until then after a reload that restarts both from their checkpoints | 12 s | 6 s |
| A deleted row is named | 1.5 s | 1.9 s |

The minutes ran at the default budget, at which a first read or a scrub of the 16M rows would take over 10 minutes. The view had
`scrub_period: 20m`, because one thread does not re-read that copy in 40 s. A transaction had 20 rows. Several servers were run
only in `FleetVerdictTest` and the example, and 4,000 shards were only loaded as a file.

**Left.** Each snapshot waits for the open write transactions by itself, so on a server that always has long ones, hundreds of
tables start slowly. An agent that a new assignment takes off a server leaves its durable slot there, up to `max_slot_wal_keep_size`.
