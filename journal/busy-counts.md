# A count whose group never rests

All tests and reviews here are model-run.

## Problem

A count is correct through a position if some choice of its pending rows yields it. While a group keeps changing, that is a range of numbers.
[L25](bugs/L25.md) had been closed with one pair of truths: 10 rows at the watermark, one pending insert, and a stored 11, which is either ahead or off by one.
That pair is real, but it is about one read. Tests over many reads showed four answers that it does not justify:

| Copy | Answer before |
|---|---|
| 11, with the insert still unapplied | Verified through the insert, so `wait --head` passed a copy that then served 12 |
| Always the watermark's count plus the same number | Healthy for good |
| Wrong in most reads, and explained by a pending row in some | Never a finding, since each such read ended the gap |
| Always below the count at a `contiguous` watermark | Never a finding, since each insert looked like progress |

The reverse was [tables-r7-10](bugs/tables-r7-10.md): no read could show that a busy count was repaired.

## Design

- **The verified position stops below the first pending change of a count** until a stored watermark passes it (`CoincidenceLimit`).
  A match that an error explains as well is no evidence of progress.
- **A wrong count keeps its offset from the count at the watermark; a healthy one does not.** `CountOffsets` samples the records that have pending entries
  20 times per `gap_timeout`, and keeps a majority vote on that offset. It is steady after 10 net votes, and two changes of the count at the watermark.
  A sample with another offset costs two votes, since a read can fall between the write of a record and that of the watermark.

| Steady offset | Answer |
|---|---|
| 0 | The finding closes |
| Another, and no in-flight entry explains this read | A finding |
| Another, and pending or in-flight rows explain each read | `UNKNOWN` (`record_overdue`): an applier that is always that many rows ahead or behind looks the same |

- Under a `contiguous` watermark, further rows do not limit the age of a count that is too low.
- A count that equals the source's present one votes against an offset, unless a read has shown that offset wrong. Such a copy serves the right number.

## Options

| Option | Why not |
|---|---|
| An exact position, as for [equal rows](linked-rows.md#equal-rows-need-an-exact-position) | That fact comes from PostgreSQL's own replication. A joined view's applier states only a lower bound |
| `UNKNOWN` for any count that differs from the watermark's for `gap_timeout` | Every applier that queries the source again, or saves its watermark every few seconds, would be `UNKNOWN` for as long as one group is busy |
| Close a finding at one exact read | A count that is one too low is exact whenever its applier is one row ahead. `BusyCountTest` has a third of its reads like that |
| Require the same offset in every read | The watermark and the rows are read separately |
| Hold the model's cursor at the watermark, and count the rewrites of each deviation | A watermark that stands still would keep every written key on the heap. Sampling the pending entries is bounded |

## Cost

A view without a count pays one loop over its nodes per round. With a count, every 2.25 s a round examines at most 1,024 pending entries, and asks for the cells
of at most 1,024 records that were rewritten within `gap_timeout` and differ from the watermark's version. A watermark that is saved less often than `max_lag` shows as lag.
That bound was not timed. The votes are in the source agent's session, so a failover delays these answers by about half of `gap_timeout`.

## What two truths remain

- A count that stays within its pending rows by a **changing** offset. The applier is a varying number of rows ahead, with or without a constant error; the reads, the
  watermarks and the log are the same. `UNKNOWN` would hide no loss here, but it would be the lasting answer for every busy count of an ordinary applier.
  The status stays healthy: the served count is one that the rows from the watermark on yield, and the verified position passes none of them.
- A finding of such a count stays open, under the status `UNKNOWN`, until the group rests or the count is exact at the watermark.
