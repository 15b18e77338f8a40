# remainder-r8-18: While a MySQL table's statistics say that it is empty, a scan by a key with an `ENUM` can read the index from its start for each page

- IDs: remainder-r8-18
- Severity: D
- Status: open
- Test: none yet

It remains of [mysql-r7-15](mysql-r7-15.md). `MysqlScanTest.readsEachRowOfEnumKeyOnce` failed in one of three full model-run builds, with 61,972 reads of 40,000 rows.

**Cause, shown with the page query on MySQL 9.6.** With the key `(tenant, kind, id)` and `STATS_AUTO_RECALC=0`, a page of 256 rows read up to 20,005. After `ANALYZE TABLE` each read at most 255.
The server computes the statistics of a filled table in the background, and the test raced with that. It now runs `ANALYZE TABLE` first, with the same limit.

**What failed.** `prefer_ordering_index=off` and `max_seeks_for_key=1` changed nothing. One query for each alternative of the condition was not tried.
