# Reading PostgreSQL

## Problem

The source and its copies must be followed continuously without endangering the database. Three
things make that hard: a replication slot retains WAL, the feed omits unchanged TOAST values, and
some changes never reach the feed. The options marked "not built" were rejected by reasoning alone.

## Slots

| Option | Assessment |
|---|---|
| Poll `pg_logical_slot_get_binary_changes` | Each call decodes again from `restart_lsn`. Not built |
| A permanent slot | Survives a reconnection, but a dead agent fills the primary's disk unless the operator has set `max_slot_wal_keep_size`. Not built |
| A temporary slot, with session timeouts and a size limit | Chosen |

With an agent stopped by SIGSTOP, the server dropped both of its slots after 60 s, and the verdict
was `CAUGHT_UP` 6 s after SIGCONT.

The price is a snapshot after each lost connection. That snapshot became the remedy for everything
else too: schema changes, failovers, partitions and the findings of the re-read.

## What survives a snapshot

The [independent check](independent-check.md) restarted both source agents while a sink was stopped. Each snapshot
dated every row at its own position, above the sink's watermark, so no differing key could be judged. Two faults took
117 s, and open findings moved to the snapshot's position.

| Option | Assessment |
|---|---|
| Resume a permanent slot from the checkpoint | Keeps the whole history, but retains WAL for a dead agent, and does not cover schema changes or lost disks. Not built |
| Keep the previous position of each row whose content is equal | Wrong: a row can change and change back, and a stopped copy that holds the version in between would be `corrupt`. Not built |
| The same, only if the row's `xmin` is below a horizon in the resume token | Chosen. Exact, and finds new damage while the copy is behind. Needs the previous index in memory during the snapshot, and misses deleted keys and the writes since the checkpoint (60 s or more) |
| Carry each gap by key, with the fingerprint of the copy's record | Chosen as well, since it covers those cases and lost disks. The gap stands while the copy's record is the same |

Carrying makes one assumption: that the source did not return to the copy's content and leave it again, unseen. If it
did, the finding names an entry that the copy did skip, and a row that is out of date, although a later version once
excused it. Without the assumption, no missed delete could be confirmed while its copy is stopped.

The monitors keep a finding's position too. When all nodes restart, a source agent can confirm a gap before any monitor
has returned the known gaps.

The same call that begins a snapshot names the table's columns, which lets the agent refuse a joined field.

## Changes that bypass the feed

The first plan was to extend the connector interface so that a re-read could correct single rows.
A correction has no position, though, and the feed and the table are never at the same one. Instead
the connector keeps a hash per key. A pass checks off the rows that it finds equal, the feed checks
off those that it writes, and anything left requires a new snapshot. A false alarm then costs a
snapshot and never a wrong verdict, and the interface is unchanged.

This depends on one invariant: the feed delivers a transaction only once queries see it. Otherwise
a commit that waits for a synchronous standby would look like a lost change. The opposite case, an
asynchronous commit that is visible but not yet flushed, is covered by waiting for the feed to pass
the insert position.

## Unchanged TOAST values

| Option | Assessment |
|---|---|
| Require `REPLICA IDENTITY FULL` | Changes the user's table and logs every old row. Used if present |
| Keep the values on the agent | A second copy of the largest data. Not built |
| Read the value from the table | May return a later value, and so invent a version that never existed |
| Read it, and compare it with the hash of the value that the feed last delivered | Chosen. On a mismatch the version is marked as not comparable |

The first version accepted a value without a hash: one under 256 bytes, or that of a new key. That
could invent a version. Such a value is now accepted only if the row's `xmin` is the transaction
being delivered. Hashing every short value too was not built, since it costs an entry per column.

## Watermarks

Detecting a subscriber or a standby is easy, but a server cannot tell whether its upstream is the
audited source or another copy, whose LSNs would give false findings. So the watermark is declared.
`received_lsn` is set before a message is applied and is not used; the origin messages of the
subscriber's own feed and `latest_end_lsn` are.

## Copies without positions

The audit round hashed (key, position, content). A copy without positions therefore mismatched in
every record at first, and adopted positions only after narrowing had listed the whole shard. We did
not run that at 2M rows. A session whose records claim no position now leaves positions out of its
digests on both sides, so an equal copy is proven in one round trip.

Reading the inference for this case showed a false finding. A snapshot dates all of its rows at one
position, so a copy that was far behind, and applied the last write of any one key, was taken to have
reached the snapshot. Matches at or below the history floor no longer count for such records.

## CPU

The goal was a third of what pg_comparator uses when it runs every 10 s. All figures are CPU seconds
per minute from `benchmarks/postgresql/compare.py`, on a shared machine, and the variants did not
alternate, so the differences include changes in the machine's load.

| Variant | Runs | catchup | Primary's share | pg_comparator | Ratio |
|---|---|---|---|---|---|
| Default socket buffer | 3 | 38 to 40 | 16 to 18 | 84 to 90 | 0.44 to 0.46 |
| 64 KiB receive buffer for the feed (kept) | 2 | 33 | 13 | 63 to 65 | 0.51 to 0.52 |
| The same, later | 3 | 30 | 10 to 11 | 95 to 96 | 0.31 |
| The same, and the source re-read every 10 minutes | 1 | 29 | 10 | 60 | 0.49 |

The goal is not reliably met. The largest single cost is the primary's WAL sender, which wakes for
each commit. With the small buffer it used 11, while the subscription's own sender beside it used
20. The re-read of the source costs about 4, so it kept its period. Hashing rows on the server would
spare the transfer of the re-reads; that was not built.

## What went wrong

- An end-to-end test showed that wrong content in a newly inserted row was reported as `unexpected`
  at position 0, because an inferred watermark never reaches an insert that does not match.
- The first check of publications used `pg_get_publication_tables`, which locks the tables of every
  publication. It now reads the catalogs directly.
- A bit that a test flipped in a stopped standby's table was gone after the restart. The test passed
  once it checkpointed first, so replay had evidently restored the page.

## An inferred watermark behind the snapshot

The independent check stopped a sink, and restarted both source agents. A few keys alternated between two values, so a
write after the new snapshot matched a row that the sink had held all along. The watermark passed the snapshot, and 295
rows that were merely behind became findings.

| Rule for passing the snapshot | Outcome, by reasoning |
|---|---|
| Any row that matches a later write, as before | Wrong whenever a value repeats |
| Only a row that the copy is seen to write | Wrong for a copy that is still replaying old writes |
| Only a verified position | A copy with one damaged row stays `UNKNOWN` forever |
| The copy also reflects 64 distinct writes before that one, or is up to date after an observed write; three may be lacking | Chosen. It can still err if nearly every write repeats a value that the copy happens to hold |

A model-run review then showed the same jump inside the history: an applier replays A while the source goes A, B, A, or a
failover finds an unchanged A whose B was compacted. About 20 lagging keys became findings (`AmbiguousLagTest`). A match
now needs that corroboration too if an earlier version has the same content, or if the row was not seen to change.
Requiring it of every match would turn an applier that drops a tenth of its writes into lag.
