# counts-r10-3: An exact count whose transaction also stores the watermark is `UNKNOWN` under inserts, and `LAGGING` after the last one

- IDs: counts-r10-3
- Severity: C
- Status: open
- Test: the fault case below
- Cases: `exact-count-one-row-ahead`

Found by a model-run test of 3d0958bf. It is a cost of [the rules for busy counts](../busy-counts.md), 5d243ebd, which `docs/joins.md` states. 04327ffc is healthy throughout.

- **Trigger:** 20 times a second, one transaction inserts a row, increments its count, and stores `pg_current_wal_lsn()` as the watermark. The count is exact at every commit
- **What happens:** The view becomes `UNKNOWN` (`record_overdue`). 20 s after the last insert it is `LAGGING`, although the copy equals the source
- **Promise:** V8: an idle, intact copy has no lag
- **Repeats (failed/run; controls passed/run):** `LAGGING` 3/3 and `UNKNOWN` 2/3, with a `gap_timeout` of 5 s; 1/1, in which the watermark is stored after the commit
- **Cause:** Read. The offset is steadily 1, and a sample is not current if the source has a later row. `CoincidenceLimit.findCountLimit` waits for a watermark that only the next write stores
