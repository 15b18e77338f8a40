# L25: A joined count that stays within its pending rows counts as correct, if its applier is a changing number of rows ahead of its watermark

- IDs: L25
- Severity: A
- Status: open, partly fixed; the rest is impossible to fix
- Test: `BusyCountTest`, `JoinSimulationTest.findsWrongCountOfABusyGroupAndClosesItsFindingAfterARecount`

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

**A model-run check of that proof** found that it holds for one read only. [Over many reads](../busy-counts.md), the verified position no longer passes a pending row of a count,
a count that keeps its offset is a finding or `UNKNOWN`, and one that is always too low under a `contiguous` watermark is a finding.

**What remains.** The applier is a changing number of rows ahead of its watermark, and its error never exceeds the pending rows. An intact applier gives the same reads.
That is the ordinary state of any busy count, so the status stays healthy, and the count is found once its group rests.
