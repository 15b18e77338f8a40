# counts-r10-2: The finding of a count that is one too low closes as repaired, and `wait --head` passes, if its applier is always one row ahead of its watermark

- IDs: counts-r10-2
- Severity: A
- Status: open
- Test: the fault case below
- Cases: `low-count-one-row-ahead`

Found by a model-run test of 3d0958bf. It is a regression of the fix of [tables-r7-10](tables-r7-10.md), 5d243ebd: 04327ffc stays `MISSING`.

- **Trigger:** A count has missed one row, and has a finding. Twice a second, one transaction inserts a row, increments the count, and stores `pg_current_wal_lsn()` as the watermark
- **What happens:** The finding closes as `repaired`. The view is `CAUGHT_UP` and a wait passes, while the copy has 28 and the source 29. Once the watermark passes the last row, a new finding lacks the note
- **Promise:** P4, F2: nothing was repaired. `docs/joins.md` states the rule, but not that it can close a wrong count's finding
- **Repeats (failed/run; controls passed/run):** 3/3; 1/1, in which the watermark is stored after the commit
- **Cause:** Read. The error of -1 and the pending row give a steady offset of 0. `CountOffsets` then sets `EXACT_COUNT`, which `JoinedGapRule.permitsRepair` takes for a repair
