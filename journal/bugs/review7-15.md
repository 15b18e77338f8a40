# review7-15: Some work of the MySQL connector and of a copy agent grows with the number of tables

- IDs: review7-15
- Severity: E
- Status: open, partly fixed
- Test: MysqlVerifyTest, VerifyCoverageTest.listsChildTableThatNoAncestorCovers; no expected failure, since only CPU time differs

Found by a model-run review of 04327ffc.

By reading, not run. Certainty: high.

- Step 1 of `verify` needs no binlog, but refuses a MySQL table with `ON DELETE CASCADE` before 9.6 (`table/SchemaReader.java:45`). PostgreSQL has `readUnpublishedSchema` for this.
- postgresql `source/TableLister.java:45` skips a child table even if no pattern selects its parent, so nothing audits it, and nothing says so.
- MySQL does work for every table at each page (`ServerFollower.java:369`) and each poll (`MysqlSourceReader.java:123`). Each transferred table reconnects, which reads all schemas again and restarts the running snapshots.
- agent `copy/audit/StoreAudit.java:392` visits all view-shards twice for each renewal and link, inside the store's loop.

**Fixed:** the first two. `verify` reads a MySQL schema with `readQueriedSchema`, which skips the checks of the engine and of cascades; its test has a MyISAM table, since the tested server logs cascades.
A wildcard skips a child table only if a selected ancestor covers it.

**What remains:** the last two. No fix was tried.
