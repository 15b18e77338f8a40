# mysql-r7-13: All verdicts of a MySQL copy with thousands of small tables expire during its scrub

- IDs: mysql-r7-13
- Severity: C
- Status: fixed
- Test: `MysqlCopyScrubTest.sendsTwoQueriesForEachUnchangedSmallTable`
- Cases: none

Found by a model-run test of 04327ffc.

- **Trigger:** None: an idle copy has 4,000 small tables (1,500 on busy cores)
- **What happens:** During a scrub, all its verdicts are `UNKNOWN` (`evidence_expired`)
- **Promise:** B2, A8
- **Repeats:** 3/3; 1/1
- **Cause:** A step is bounded only by bytes, holds the reader's lock, and sends six queries for each table (`copy/MysqlCopyReader.java:104`). Read

## Fix

The scrub holds the reader's lock, which is now fair, for slices of 100 ms.
The case used one server as both sides, which is now refused, so it has a replica instead.

The case then failed with `scrub_overdue`, 15 s after the first verdict. By reading: the first pass ends at once while the tables are in their snapshots,
so the second starts after 40 s and has 15 s left. Four or five of its queries for each table read the catalog.

A scrub now compares the table's `SHOW CREATE TABLE` with the one that the same session has read before, and reads the catalog only if that differs (`SchemaCache`).
An unchanged table of one row takes two queries instead of five. A definition with a question mark is always read in full, since that may stand for any character of an `ENUM` label.

Cost: a privilege on a column that is revoked later shows as a failed scrub, without the `GRANT` to run. A table whose `AUTO_INCREMENT` value has changed takes one query more.
