# L18: A source write that bypasses the log goes unseen until the next re-read, which can take hours if the source is large

- IDs: L18
- Severity: A
- Status: open, partly fixed
- Test: MysqlContinuityTest.findsUnloggedWritesToQuietTableLongBeforeItsScrub, findsUnloggedWriteToBusyTableLongBeforeItsScrub and statesStartOfLastCompleteRead, SourceScrubPeriodTest, ScrubCoverageTest.statesInTheVerdictWhatIsChecked; MysqlContinuityTest.statesNoHealthyHeadAfterUnloggedWriteToBusyTable (expected to fail)

Listed by a model-run review of 04327ffc.

- **Trigger:** A source write bypasses the log (`sql_log_bin = 0`), with defaults
- **What happens:** `CAUGHT_UP` for up to 2 hours on MySQL, whose verdict states no period; 42 minutes per GiB on PostgreSQL
- **Promise:** P1, P2; exc. 3 was widened
- **Evidence:** `docs/connectors/mysql.md`, `docs/guarantees.md`

**Partial fix.** A MySQL source's reader asks for the `UPDATE_TIME` of 64 tables every 2 s. One that changes while the binlog has no change of the table starts its re-read, at most at 1 MB/s on average. A copy that has the same write makes the agent read the source too.

**Second partial fix.** MySQL's default period was an hour for any size. It now follows the size, as PostgreSQL's does: 40 s up to 10 MiB, and an hour from 900 MiB on. So a reader's re-reads average at most 256 KiB/s,
or what they did before. A declared `scrub_period` and the time after which a re-read is overdue are unchanged.

The effect of these re-reads on write latency was not measured.

**Third partial fix: the server's counters.** Every 2 s, `WriteCounterWatch` compares `Innodb_rows_inserted`, `_updated` and `_deleted`, which need no grant, with the rows of the binlog. An excess in three samples in a row
makes all tables of the reader due, at most at 1 MB/s on average. An earlier judgement, by reasoning alone, was that these sums would always differ on a busy server. Each cause of that has a bound:

| Cause | Treatment |
|---|---|
| Writes between the query and the read of the binlog | The baseline uses the rows that were logged before the query, and the test those after it |
| An open transaction | It must stay open for three samples |
| A rollback | A change of `Handler_rollback` discards the baseline |
| A table that is not audited, whose rows are not decoded | Each byte of its events counts as a row |

A false hint, as from a long transaction or a temporary table, costs up to four times the usual re-reads. Their rate under a real application, and their effect on write latency, were not measured.

**The time of the last re-read.** Each verdict has `source_scrubbed_at`; a joined view has the oldest of its tables. It is null between a source agent's resumption and its first pass.
Each pass of a table now costs one round of its idle view-shards and one whole report, beside its own queries.

**What remains.**

- The hint misses a write in the 6 s before a rollback, beside many writes to other tables, or of fewer rows than the server logs between two reads. It gains nothing above 3.6 GB per reader.
- The verdict stays healthy until the re-read has ended. To withhold it on a hint would make each server with long transactions `UNKNOWN` most of the time.
- By reading: a copy has no such trigger. After the same unlogged write on both sides, the source's early re-read can make an intact copy `MISSING` until the copy's own scrub.
- PostgreSQL has no trigger. There only a catalog change, which requires a verification, or an edit of files bypasses the log.
