# L18: A source write that bypasses the log goes unseen for up to hours if the source is large

- IDs: L18
- Severity: A
- Status: open, partly fixed
- Test: MysqlContinuityTest.findsUnloggedWritesToQuietTableLongBeforeItsScrub, SourceScrubPeriodTest; MysqlContinuityTest.statesNoHealthyHeadAfterUnloggedWriteToBusyTable (expected to fail)

Listed by a model-run review of 04327ffc.

- **Trigger:** A source write bypasses the log (`sql_log_bin = 0`), with defaults
- **What happens:** `CAUGHT_UP` for up to 2 hours on MySQL, whose verdict states no period; 42 minutes per GiB on PostgreSQL
- **Promise:** P1, P2; exc. 3 was widened
- **Evidence:** `docs/connectors/mysql.md`, `docs/guarantees.md`

**Partial fix.** A MySQL source's reader asks for the `UPDATE_TIME` of 64 tables every 2 s. One that changes while the binlog has no change of the table starts its re-read, at most at 1 MB/s on average. A copy that has the same write makes the agent read the source too.

**What remains.** A write beside logged ones of the same table, and PostgreSQL, where only a catalog change or a direct edit of files bypasses the log. `performance_schema`'s counters would need another grant, and count rolled-back rows; they were not tried. A verdict states the period of the re-read, but not its last time.

**Second partial fix.** MySQL's default period was an hour for any size. It now follows the size, as PostgreSQL's does: 40 s up to 10 MiB, and an hour from 900 MiB on. So a reader's re-reads average at most 256 KiB/s,
or what they did before. A declared `scrub_period` and the time after which a re-read is overdue are unchanged.

The effect of these re-reads on write latency was not measured.

**Counters, by reasoning only.** `Innodb_rows_updated` and its siblings need no grant, but are sums over the server. They count open and rolled-back transactions and cascades, none of which the binlog has, so on a busy server they
would always differ from it. They name no table either, and a re-read of all tables at the read budget is what the period already stands for.
