# limits-r7-3: Rows of several MiB in many tables, or one of 400 MiB, exhaust an agent's heap

- IDs: limits-r7-3
- Severity: D
- Status: fixed
- Test: `JsonDocumentTest`, `OversizedRowTest` of PostgreSQL and MySQL
- Cases: none

Found by a model-run test of 04327ffc.

- **Trigger:** 128 PostgreSQL tables each get one row with a `bytea` of 4 MiB, one at a time. Or one row of 400 MiB
- **What happens:** The copy agent exits with `OutOfMemoryError`, so no table has a verdict. The single row exhausts both source agents; one of 250 MiB did so only after smaller ones. One of 100 MiB takes over 3 GB
- **Promise:** V1
- **Repeats:** 2/2; 2/2, and 2/2
- **Cause:** `JsonScanner.java:60` keeps 3.75 times its largest document, and `JsonEncoder.java:71` more, for each table and forever. No limit on a row. Stack shown, retention read

## Fix

A document of over 64 KiB is parsed by a parser of its own, and PostgreSQL's encoder drops such a buffer, so no table keeps them.
Cost, not timed: each such document allocates 3.75 times its size.

A row of PostgreSQL or MySQL now has a limit of 128 MiB, above which only its key is undecidable; [the journal](../resource-limits.md#the-limit-of-a-row) has the options and the measurements.
Costs: a row between that limit and what a large heap could hash had a verdict before. A scan of PostgreSQL tests the length of each string, which was not timed.
