# K36: without a watermark, a loss is only overdue once the auditor has forgotten that the copy held the record

- IDs: K36
- Status: open, two causes fixed; removals beyond half of the key limit are still forgotten
- Test: UnclaimedCopyTest.confirmsALossFromABackupWithFewerRoundsThanTheNewTable, VerdictTest.asksForAllReportsAgainIfItDroppedOneBeforeTheAssignment, SimulationTest.reportsRemovalsBeyondTheKeyLimit (expected to fail)

Found by the simulation, seeds 414860 and 543761.

**Cause.** In 414860 a monitor dropped the reports from before the assignment, and asked for the backup one call too
late. A new table also refused a backup with fewer rounds than its own. In 543761 one round removes more records than
half of the table's key limit, above the verified position, and the table has no row for the rest.

**Fix.** The monitor asks for all reports until the assignment is committed. A table that began empty yields to any
whole backup of its store. The loss in 543761 is `record_overdue` after `gap_timeout`. No fix exists for a record that
was first seen after the last backup of a lost disk (see K37), nor for wrong content that is removed before its insert
is due: that may be a repair.

**Cost.** Whole reports for the calls between a change of the configuration and its commit.
