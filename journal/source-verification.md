# Verifying an agent's state of a database source

## The problem

A source agent's rows are a snapshot plus the log. Model-run tests of 04327ffc found eleven ways to change the source without the log, or to keep a stale state: re-attached partitions, a promoted replica that
had skipped a transaction, a peer's history that replaced a newer snapshot, and others. Each gave a false `MISSING` or `CAUGHT_UP` for up to hours. Earlier fixes had listed harmful events one by one.

## The rules

| Rule | Class | Effect |
|---|---|---|
| Read a gap's row from the source before the round reports it, and before a new session judges another agent's gaps | `SourceRecordCheck`, `RowComparison` | A row that no version from the copy's watermark on explains, at a head from after the lookup, withholds all heads until a pass has matched or replaced the state |
| A re-read that finds other rows outdates the peers | `StateVerification` | The status has its age. A peer whose last full read began earlier verifies itself |
| A peer's history extends a snapshot only if the records are equal | `RecordComparison` | Key by key, so that an undecodable version is no difference |
| PostgreSQL: any catalog property that is not listed as harmless requires a verification | `CatalogFacts` | No head meanwhile. After a plain rewrite, [heads go on](bugs/remainder-r8-6.md) |
| MySQL: another UUID or start time of the server requires one | `FollowedTable.acceptServerRun` | Heads and findings go on, but the verdict is `scrub_overdue` |

## Options that were rejected

| Option | Why not |
|---|---|
| A new history ID after a contradiction | Two agents that find the change at different times cannot agree on it |
| Compare the peers' checksums in each poll | Two snapshots differ in positions and in undecodable values, so sound states would be read again and again |
| Take a snapshot at the first contradicting lookup | A lookup whose text form differs from the log's would destroy the history each time. A pass that matches now keeps it, and turns off the shard's lookups for 10 minutes |
| Verify after any new `xmin` in `pg_class` | Each `GRANT` and first index would cost a re-read. Only the linking rows of `pg_inherits` and `pg_depend` count by `xmin` |
| Trust a restarted MySQL server with `innodb_flush_log_at_trx_commit = 1` | A restore, or a start without the binlog, looks the same |
| Look up every new gap | A leaky applier has new ones in each round. Those that a late entry explains are sampled once in 3 s for each view-shard |

## Wrong guesses

- That a head from after the lookup has every write that the lookup saw. A model-run review noted that an asynchronous commit of PostgreSQL is visible before its flush. The comparison now waits for the insert position, or for 1 s.
- That only the replica reads its checkpoints' bindings. The move from `table` to `tables` does too, and lost the history of a URL with credentials until CI showed it.

## Cost

- A server gets at most 20 lookups a second from each source agent, of up to 32 rows and a check of the table's schema, on one connection that closes after 30 idle seconds. An intact copy causes none.
- A lookup that takes over 1.5 s is skipped. A round waits as long again for the feed only if a row differs.
- After a MySQL failover, a table of 2M rows (an integer and a UUID) was `UNKNOWN` for 68 s with the defaults and two agents, on a busy machine; one model-run measurement. Damage in that time was `MISSING` after 1.6 s.
  The read budget sets that duration. No fact was found that shortens it: equal GTID sets prove nothing about the rows.
- The time that a lookup adds to a finding was not measured by itself.
- Each PostgreSQL table has one more catalog query at its start and after DDL.
- The tokens of both connectors have new optional fields, and keep their versions: a raised one would make an agent of 0.4 discard a transferred history. A token without them is trusted.

## Where a shard's history is discarded

| Event | Proof or handover |
|---|---|
| The log no longer has the resume point, or has diverged from it | The reader asks the peers first |
| A pass finds other rows | The history is proved wrong. A pass that matches keeps it |
| Other agents get the shard, also by `source: false` | It is retained until they have all of it |
| Other content options, `hash_seed` or projection | The fingerprints do not apply. Credentials and a view's lack of copies are no such change |
| An event fails | The checkpoint is loaded again |
| MySQL: DDL of columns, `TRUNCATE`, an XA commit, or a logged statement | **None:** the rows are read again, and a lagging copy's differing keys are undecidable |
| The agent leaves the file, or the file has no view | **None:** the documented procedure removes one zone at a time |

## Limits

- The sample can miss one false key among many true gaps.
- A keyless row is not looked up, and a key that the agent has never read only [after a scan of the copy](bugs/unlogged-insert-1.md).
- A verification of a PostgreSQL table whose rows have probably changed delays its findings, since it withholds the heads.
- With over 64 shards, a peer hears of a contradiction only within 30 rounds.
