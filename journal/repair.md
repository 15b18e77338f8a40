# Writing a copy's rows while its applier runs

## The problem

The runbook had a script for one PostgreSQL table. It needed editing for each table, locked the table while it read the primary, and
inserted rows whose insert was still on its way, which stops a subscription at a duplicate key. `catchup repair` replaces it. It is the
only code that writes users' data, so the argument came first.

A write of the source's row v for the key k can go wrong in four ways:

1. The applier has written a newer version, and v replaces it.
2. The applier *skips* a newer version, because the row is still absent, and v is inserted afterwards.
3. The insert of k is pending, and fails on the repaired row. On MySQL, so does a pending update or delete of a row that the repair has deleted.
4. Two repairs insert the same row of a table without a key.

## Options

| Option | Why not |
|---|---|
| Write through the source, as pt-table-sync does | The source must never be written. A subscriber also skips the update of a row that it lacks |
| Lock the table, then read the source (the script) | Excludes 1 and 2, but not 3. It waits for autovacuum, and holds up every key |
| Ask the auditor whether the key is pending | Its answer is up to a round old. `applier_lag_seconds` is an age, so 0 does not prove that nothing is pending |
| Lock the key, and wait under the lock until the applier passes the head | Exact, without row versions. But each pending write then blocks the applier, and each batch holds its locks for the whole lag |
| **Observe, wait without locks, write, check, commit** | Chosen. MySQL adds the previous option as its last step, where it almost never blocks |

## The protocol

For up to 20,000 keys (`RowRepairer`):

1. Read each key's version in the copy, and then in the source.
2. Read the source's head H. Wait until the transactions that were writing the table have ended, and until the watermark reaches H.

Then, for each batch, in one transaction of the copy:

3. Read the source's rows, and lock the copy's without waiting. Drop each key whose version has changed on either side.
4. Write, and compare what the copy has stored with what it was given.
5. Read the source's versions again. If one has changed, roll back. Otherwise commit.

The source had v from step 1 to step 5, and the applier is past the write of v. So at step 5 no write of k is pending, and none after v was
applied or skipped, which excludes 1 to 3. A write after step 5 finds the row locked or inserted, waits for the commit, and lands on top.
The write must precede the check: an absent row has nothing to lock. An advisory lock and the copy's versions exclude 4.

Each premise needed work:

| Premise | What breaks it | Answer |
|---|---|---|
| The source shows each write that the copy has | A commit is in the log before it is visible, for as long as a synchronous standby is away. The copy is then *ahead* of the source's queries, and the repair would revert it | The wait for writers in step 2. A later write changes PostgreSQL's `xmax`, and the repair then waits for the writers again |
| H covers what step 1 saw | An asynchronous commit is visible before it is flushed. MySQL adds a GTID to `gtid_executed` after it is visible | The insert position; `gtid_owned` |
| Equal versions mean no write | InnoDB shows no version, so a delete and an insert of the same values cancel | Under the locks: wait for the writers, read the rows, and wait until the applier passes the head after that read. It would block on a pending write, so passing proves that there is none. Only inserts and deletes need that wait |
| The applier waits for an uncommitted insert | A subscription's worker does, with its dirty snapshot, and InnoDB does. A plain `UPDATE` in PostgreSQL does not | Another PostgreSQL applier costs a table lock for each batch |
| A key selects the same row on both sides | Collations: `ABC` in the copy, `abc` in the source | Lookups use the store's equality, so that becomes one update. Different collations are refused |
| One shard's table decides a key | A copy table that merges shards would lose another shard's row | Refused |
| The source is the audited one | See below | The verdict's history ID and position, and the subscription's slot |
| The write stays in the copy | A subscription back to the source; an errant GTID, which a failover sends to the former primary | Refused; `sql_log_bin = 0` |

A batch that fails, because one key has changed or one row is refused, is halved, and grows by a quarter after each success. The same rule
isolates a refused row, and finds the batch size at which a busy table still commits.

## What a delete must prove

The protocol shows that the source lacks a key. It does not show that the row is extra: a copy that rounds, truncates or rewrites a key holds a source row under another one, which the audit reports
as one absent and one extra record. The first version deleted the extra one, and then failed to insert the absent one ([clients-r7-11](bugs/clients-r7-11.md)).

| Option | Result |
|---|---|
| Pair each delete with an insert, in one transaction | Without a key the pairs are unknown. A lost row that can be inserted then pays for the delete of an intact one |
| Never let the copy's row count fall below the source's | Counts are comparable only at one position, and a true surplus still deletes the wrong rows |
| Delete only with or after the inserts of all absent rows | Needs no knowledge of types, so it covers triggers. But `repair ID` may see only the extra keys: the property test lost 10 of 10 rows that way, with an `ascii` key on MySQL. Kept as a second guard for tables without a key. A `BEFORE` trigger for replicas prevents all deletes |
| A list of the types that hold each value of another | Needs no scan, but refuses a narrower type whose values happen to fit. Kept for keys |
| Have the copy's server convert each source value, and compare | Exact, and independent of errors in the canonical form. It costs a scan, which a table without a key needs anyway. Kept for those |

A table without a key is no longer scanned under row locks. The last check reads the source's rows at their addresses: a later insert of an equal row commutes with the repair, and only a delete does not.

## Wrong guesses

- **I checked the target, and not the source.** A model-run test with a staging URL in the operator's environment overwrote and deleted rows of
  the subscriber. Every step of the protocol held, for the wrong table.
- **JSON text is not MySQL's JSON value.** The same test found that `1.50` came back as a double, and a date as a string, which the audit does not
  see. `JsonLiteral` now asks the source for the type of each number and date-like string.
- **"Equal now" is not "correct" without a key.** An extra row and a pending insert of an equal row cancel. A write also moves such damage from
  `HASH#3` to `HASH#4`, so a finding closes and another opens: the first run under load reported `repaired` with four surplus rows left. A
  keyless key now counts as correct only with unchanged versions, and a view as repaired only without an unconfirmed gap. A gap that is
  between two rounds can still escape that recheck, and gets its finding a moment later.
- **The insert position of an idle primary is not flushed soon.** A `SELECT` that sets hint bits writes WAL, which waits up to 15 s for the
  background writer; four of 19 tests took that long. The head is therefore read before any row, and kept until a transaction ends. What
  others have left unflushed still costs that wait. `pg_current_xact_id()` would force the flush, but it writes a commit record to the source.

## Measurements

`docs/performance.md` has the durations. They were taken beside other work, and not profiled by phase.

- **Notes.** A note took about 0.2 s under load. With one for each of over a thousand findings, the first write had not come after 110 s. Now the first 20 get one.
- **MySQL lookups.** With one `SELECT` for each key in a `UNION ALL`, 100,000 rows took 119 s at the default rate and 73 s unpaced. With one `SELECT` for a
  batch of integer keys, they took 44 s, and 46 to 82 s. The load differed between the runs, so the gain is not established. A key is read seven times.
- **Under writes.** The cases of `repair_command.py` run pairs of repairs under skewed writes to the damaged keys, pause them for 35 s and kill them. On PostgreSQL, a
  trigger recorded each write of the subscriber: among 2,077 and 2,439 of the repair, and 139,000 of the applier, no key's version fell or repeated.
- **A case that I changed after it failed.** It first demanded exit code 0 within four runs under load, for the table without a key too. One variant went from
  about 1,750 keys to 42, 5 and 2, and failed. It now demands that only of the keyed table. Of the other it demands that no repair adds damage, and a
  complete repair once the load has stopped. [L15](bugs/verdicts-r8-3.md) has restored the first demand.

## What stands in the way

- An applier that the damage itself has stopped passes no head, so nothing is repaired until the operator skips that transaction. Proving that
  *other* keys have no pending write needs the keys of the log from the watermark on. The source agents have them, but no API states them.
- A key needs one quiet interval of about ten round trips. Writing ahead of pending *updates* would converge, but takes the row back in time.
