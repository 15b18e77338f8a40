# Floods, very large losses and starved processes

Model-run, on separate processes at 18d487a9 and 2a0e1572, on four cores of a busy machine. The finds are `overload-r10-1` to `overload-r10-6` in [bugs](../bugs/README.md).
Five concern the limits of keys, and one a large transaction; 04327ffc has each of them. No run showed a false healthy verdict, a false finding or a lost note.

## What passed, in one run each

| Subject | Triggers |
|---|---|
| Takeover on PostgreSQL | 1,000 writes/s and an agent with 5% of its time, with DDL, `TRUNCATE`, a bulk update, a leader's death, and a peer that is killed, emptied or starved too. All slots taken |
| Thousands of findings | 6,000 findings in ten tables, changed in 21 steps while three nodes were starved and others killed or emptied. Counts, exports and notes were exact after each overload |
| A loss above the key limit | Partial repairs across a lost disk, a leader's death and a starved source agent, under `contiguous` and `max_applied`. Lone losses and a backlog in other tables meanwhile |
| Intact floods beside one loss | Updates of 500,000 rows, a stopped subscriber, and a copy 400,000 rows ahead of its watermark, with restarts, under both watermarks and none |
| A copy agent's resources | A disk that a flood fills, until its repair. Losses in 150 tables with `-Xmx384m` |
| Oversized PostgreSQL rows | 18 changes across the limit, on the source and in the copy, also by a second TOAST value |
| Bounds | 1,600 columns, 60,000 subtransactions, updates of 60,000 rows with unchanged TOAST values, and no free connection on the source or the copy |
| The testbed | Three scenarios with starved agents or monitors, floods, compaction, flipped bits in stores and brokers, kills and lost disks. They failed on lateness, and the second as below; none was left `UNKNOWN` |

In the second scenario the checker called one finding false, but also found that record corrupt in the store. That copy had been rebuilt after a bit had flipped in a broker's compacted log.
It also objected twice to `gap_unconfirmed` beside open findings after a move, which the manual allows.

## Leads

- By the code, an overflow's count includes the keys that are only late or that compaction excuses, once one of its keys is confirmed.
- A copy that was 400,000 rows ahead of a `max_applied` watermark, or had none, was repeatedly `evidence_expired`, with three clusters on the four cores.
- Not run: a source agent's full disk beside a standby, MySQL, joined views, and `kafka-log` with a backlog large enough for its further threads.
