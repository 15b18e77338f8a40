# core-4: a new history closes absent findings

- IDs: core-4, record-2, record-10, postgresql-3
- Status: fixed
- Test: RepairProofTest.takesThePositionOfItsKeyInANewHistory

Found by a model-run test of 73584b5f. After a new topic, a truncation, a promotion or a new primary key, a finding
closed as `repaired` or had the position -1.

**Cause.** Its gaps moved to the new watermark, which may precede the insert. The simulation had the same rule.

**Fix.** A gap takes its key's position in the new history, and a finding without keys takes the head. A key that both
sides lack may have been renamed, so its finding closes only by position or by a merge. The simulation judges a repair
by the true log.

**Cost.** After a new primary key, a row that the source never had can still close as `repaired`, and is found again. Two new traits of a key state; older agents ignore them.
