# slots-3: a standby behind `DROP COLUMN x` and a later `ADD COLUMN x` was MISSING

- IDs: slots-3
- Status: fixed
- Test: UnloggedChangesTest.recordsPositionOfAddedColumnWithUnknownEarlierValues

Found by a model-run test. All rows of an intact standby were `corrupt`.

**Cause.** `UnloggedChanges` discarded the position of a removed column, and gave an added column none.

**Fix.** It keeps the position of a removed column, and records a new one when the name returns.

**Cost.** The resume token keeps each removed name until the next snapshot. In a view that read a dropped column, a record that has differed ever since the drop is undecidable until the copy passes it.
