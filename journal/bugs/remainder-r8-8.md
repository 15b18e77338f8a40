# remainder-r8-8: A MySQL key that starts with an `ENUM` of over 8,192 labels is scanned in quadratic time

- IDs: remainder-r8-8
- Severity: D
- Status: fixed
- Test: MysqlScanTest.readsEachRowOnceIfEnumKeyHasManyLabels

Known by reading; it remains of [mysql-r7-15](mysql-r7-15.md).

**Fix.** Each session raises `range_optimizer_max_mem_size` to 64 MiB, and a page lists all later labels. The test has 12,000 labels; `CREATE TABLE` with 40,000 took over 10 s, so more were not tried.

**Cost.** The server parses that list for each page.

A query of nothing but key columns can still scan the index, for the cause of [remainder-r8-18](remainder-r8-18.md): with 9,000 labels it read 61,970 rows of 40,000. `eq_range_index_dive_limit = 0` made that 99,710.
