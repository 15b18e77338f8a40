# K6: an unlogged RocksDB change is unseen until the next flush

- IDs: K6
- Status: open; no fix is possible for a reader of files
- Test: UnloggedChangeTest.failsOnceStatisticsShowATrailingWriteWithoutWal, UnloggedChangeTest.reflectsATrailingWriteWithoutWalAfterItsFlush; expected to fail: UnloggedChangeTest.reflectsATrailingWriteWithoutWalBeforeItsFlush

Found by a model-run review of the code. The last logged state stays verified.

**Cause.** The write exists only in the writer's memory. The second test shows that no data file changes, so an idle store and one with
such a write look the same. A verdict therefore covers the files, which the manual states.

**Partial fix.** We first held that the two stores have the same bytes. They do not: the writer's `LOG` counts writes and WAL writes every
`stats_dump_period_sec`, 600 s by default. `InfoLogTailer` makes the view `UNKNOWN` if an interval has more of the former, and no flush has
ended since the interval began. With a flush in the interval, the counts cannot tell on which side of it the write fell. Answering `UNKNOWN`
then would hide every idle store that flushes its unlogged writes.

**What remains.** The verdict is a false `CAUGHT_UP` for what the writer serves, from such a write until the first of: a logged write, a flush, or
the next statistics in `LOG`. The statistics bound that time to `stats_dump_period_sec`, and to nothing at all if

- the interval also had a flush, or is the first that the reader sees (the next interval counts only its own writes),
- the previous statistics were taken during a logged write, whose WAL write then counts in this interval (the test once failed so, by
  inference from its timing; such statistics can also cause an `UNKNOWN` until the next write),
- both counts of the interval are truncated to the same number, which they can be from 10,000 writes on, or
- the writer has `stats_dump_period_sec=0`, `db_log_dir` or a logger of its own.

**Proof.** Take two writers with the same logged history, of which one then makes a write with `disableWAL`. Until one of the three events their
directories have the same bytes, and the agent has no other access to the writer. P1 demands `CAUGHT_UP` of the first, and forbids it for the second.

**Cost.** One read of the end of `LOG` in each round.

A second model-run review upheld the proof. Asking the writer for its sequence number would need an interface that RocksDB, a library, does not have. Stating the blind interval in the verdict would not shorten it. Neither was built.
