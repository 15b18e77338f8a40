# L25: A joined count that is off by no more than its pending rows counts as correct

- IDs: L25
- Severity: A
- Status: impossible to fix; a count is found once its group rests
- Test: `CellEvaluatorTest.datesACountByThousandsOfPendingRows`, `JoinSimulationTest.keepsTheFindingOfACountThatPendingRowsWouldExplain`

Listed by a model-run review of 04327ffc.

- **Trigger:** A joined count is off by no more than its pending rows
- **What happens:** It counts as correct
- **Promise:** P1, narrowed
- **State:** Documented
- **Evidence:** `docs/guarantees.md`

**Two truths.** A group has 10 rows at the watermark, and one pending insert. The copy says 11. Either its applier has counted the insert, or it had 11 before and has not.
The rows, the watermark and the log are the same, and only the first copy is correct.

Equal rows had the same hole, which [an exact position](../linked-rows.md#equal-rows-need-an-exact-position) closed. That fact comes from PostgreSQL's own replication.
The applier of a joined view states only a lower bound, and may read rows of any later age.
