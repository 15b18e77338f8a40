# record-r10-10: `wait --head` passes a PostgreSQL standby that has not replayed an added column or a new generation expression

- IDs: record-r10-10
- Severity: A
- Status: fixed
- Test: ColumnChangeVerdictTest.verifiesNoStoppedSubscriberThroughAColumnThatItLacks
- Cases: `wait-after-added-column`, `wait-after-new-expression`

Found by a model-run test of 18d487a9.

- **Trigger:** The standby's replay is paused, or a subscriber is disabled. The source runs `ADD COLUMN ... DEFAULT`, or `SET EXPRESSION` for a generated column
- **What happens:** The view is `CAUGHT_UP`, and the wait passes. The standby lacks the column, or serves the former values
- **Promise:** P1, and `wait --head`: the copies hold everything that the source had committed before the call
- **Repeats (failed/run; controls passed/run):** 2/2 for each; 3/3. With a single table the added column passes, since the paused standby cannot give the agent a new slot
- **Cause:** Read. Such DDL changes no hash and has no entry. `ColumnCheck` excuses a copy whose watermark is below the schema's position, but nothing keeps the verified position below it

**Fix.** While a copy is excused for a column that it lacks, or a standby for another generation expression, its reader states `PendingDdl`, and no position above its watermark is verified.
The status stays `CAUGHT_UP` while no entry is pending, and damage is still named. A MySQL replica that lacks a stored column is `UNKNOWN`; for a virtual one, see [lookups-r10-5](lookups-r10-5.md).

**Rejected.** Limiting every copy that is below the schema's position: that position is only an upper bound, which each start of a source agent raises, so a sink with an idle `query` watermark would never pass a wait.
