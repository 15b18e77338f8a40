# K36: without a watermark, a loss is only overdue once the auditor has forgotten that the copy held the record

- IDs: K36
- Status: fixed
- Test: UnclaimedCopyTest.confirmsALossFromABackupWithFewerRoundsThanTheNewTable, VerdictTest.asksForAllReportsAgainIfItDroppedOneBeforeTheAssignment, SimulationTest.keepsEveryInvariantForEarlierFailures, FullTableLossTest

Found by the simulation, seeds 414860, 543761 and 818188.

**Cause.** In 414860 a monitor dropped the reports from before the assignment, and asked for the backup one call too
late. A new table also refused a backup with fewer rounds than its own. In the others, the table was half full when a record
was removed. It keeps no row for a removal then, since most are ordinary deletes.

**Fix.** The monitor asks for all reports until the assignment is committed. A table that began empty yields to any
whole backup of its store. The source agent itself recognizes the removal of any version that no delete follows (`LostKeys`), up to 64 keys
beyond the key limit. It first did so only for a key's latest version, which left out a record with a pending update.

**Limits.** The view-shard is `MISSING` by those 64 keys; further removals are beyond the table's stated limit. A record that was first seen after the last backup of a lost disk
is `record_overdue` ([K37](K37.md)), and so is wrong content that is removed before its insert is due: that may be a repair.

**Cost.** One more lookup per delete in a copy without a watermark, and up to 1,024 steps through the pending versions of a key that exists again.
