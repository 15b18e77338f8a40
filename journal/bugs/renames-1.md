# renames-1: a field for an added column makes the rows that are NULL in both tables corrupt

- IDs: renames-1
- Status: fixed
- Test: PathTest.readsAbsentColumnAsNullOnlyBetweenTables

Found by a model-run test on real processes ([report](../../testing/fault-cases/renames/FINDS.md)). After a field was declared for an added column, the 70 rows without a later write were `corrupt`.

**Cause.** Their events lack the member. A field hashed that as absent, and the sink's NULL as null.

**Fix.** Where the source and all copies are tables, a field that reads a whole column is null in an event without it. Implying `null_equals_absent` was rejected, since that changes the fingerprints of existing views.

The fix alone would accept a sink that has NULL where the source's `ADD COLUMN` gave a default. So `ColumnCheck` answers `configuration_mismatch` if the events state a default for the added column, and the sink's column of that name is nullable and has none (`ReportedSinkCases.namesFieldWhoseAddedColumnLacksSourceDefault`).

**Cost.** No fingerprint changes: the only hashes that change could not match a table's row. The new check also stops a view whose earlier rows have all been written again, until the sink has the default.

**Not covered.** A source checkpoint that already has the field keeps the old hashes until those rows are written again. A view that also has a copy other than a table gets no such null, and needs `null_equals_absent`. No event states an earlier row's default, so a NULL in its place passes if the sink's column has another name, or got its default later.
