# slots-2: a subscriber behind `ADD COLUMN ... DEFAULT`, a backfill and a rewrite was MISSING

- IDs: slots-2
- Status: fixed
- Test: UnloggedChangesTest.recordsPositionOfAddedColumnWithUnknownEarlierValues

Found by a model-run test. All rows of an intact subscriber were `corrupt`.

**Cause.** The rewrite had cleared the initial value before the reader saw the column, so the earlier versions of the rows got `NULL`. The verification checks only the latest versions.

**Fix.** A new column without an initial value gets a position in `UnloggedChanges` if the files changed in the same step. Its projections are not rebuilt, so a column that really began as `NULL` keeps the history.

**Cost.** A record that has differed ever since is undecidable until the copy passes that position. The catalog is read once more after each `ADD COLUMN`.
