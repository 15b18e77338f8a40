# remainder-r8-18: While a MySQL table's statistics say that it is empty, a scan by a key with an `ENUM` can read the index from its start for each page

- IDs: remainder-r8-18
- Severity: D
- Status: open
- Test: `MysqlScanTest.readsEachRowOfEnumKeyOnceWithoutStatistics`, which is expected to fail

It remains of [mysql-r7-15](mysql-r7-15.md). `MysqlScanTest.readsEachRowOfEnumKeyOnce` failed in one of three full model-run builds, with 61,972 reads of 40,000 rows.

**Cause, shown with the page query on MySQL 9.6.** With the key `(tenant, kind, id)` and `STATS_AUTO_RECALC=0`, a page of 256 rows read up to 20,005. After `ANALYZE TABLE` each read at most 255.
The server computes the statistics of a filled table in the background, and the test raced with that. It now runs `ANALYZE TABLE` first, with the same limit.

The optimizer's trace shows why. Under `FORCE INDEX` it estimates each listed label from the statistics, here as all rows, so the ranges cost more than a scan of the index.
It considers that scan only if the query selects nothing but key columns. With one more column, the same pages used their ranges.

**What failed.** These changed nothing: `prefer_ordering_index=off`, `max_seeks_for_key=1`, `eq_range_index_dive_limit=0`, the hint `INDEX`, `IN (n, n)` for each equality, and a query of that alternative alone.
A bound on the next key column (`id > -2147483648`) gave the range scan, but needs the least value of each type and collation. It was not built.
