# operations-5: a renamed source column makes an intact copy behind Debezium MISSING

- IDs: operations-5
- Status: fixed
- Test: ReportedSinkCases.auditsRenamedColumnOnceFieldReadsBothNames

Found by a model-run test of the manual. After the rename, the new records of an intact OpenSearch copy were `corrupt`; after the change of `from`, the old ones were. A PostgreSQL copy stayed `configuration_mismatch`.

**Cause.** A topic keeps the old name in its earlier events, and a field took an event without its column to have no value. `ColumnCheck` refused a copy's column with the removed name, whatever the field read.

**Fix.** Each partition records in which version of its columns a column appeared or disappeared. `RenameDetector` pairs the columns that replaced each other in one step, also across partitions, since an idle one has only the old name. The source agent answers `configuration_mismatch` while a field, the filter or `rows` reads only one name of a pair, and states the expression that reads both. With that expression, both kinds of copy get a verdict. `RenameDetectorTest` and `PathTest` test the rules.

The rename is not followed automatically: dropping the last column and adding another gives the same events. So the manual's step for a topic is now the expression. The fault case got that step after its earlier ones, and now forbids a finding at any of them.

**Cost.** No fingerprint or hash changes. The resume token has two more numbers per column, which release 73584b5f skips (checked with its jars), so it stays `v4`. The schema message has one more field. A drop and an add without a write in between make a view that reads either column `UNKNOWN`, until the dropped one is in `excluded_columns`. So does a rename of the column of `rows`, whose records must also be written again.

**Not covered.** A rename that a source agent of 73584b5f has already read has no versions in its checkpoint, and is recognized only when the topic is read again. After two renames of one column, a partition that was idle through both does not pair the first name with the third.
