# remainder-r8-7: A PostgreSQL copy's scrub waits 2 s for each locked table, so many locks make all its tables `scrub_overdue`

- IDs: remainder-r8-7
- Severity: C
- Status: fixed
- Test: CopyReaderDelayTest.waitsForOnlyOneOfManyLockedTables

It remains of [tables-r7-13](tables-r7-13.md), where it was seen once, with 40 locks on a subscriber.

**Fix.** After the first failure of a pass, the scrub reads `pg_locks` once a second, and fails each locked table at once. The page and index checks omit failed tables.

**Cost.** One more connection, from that failure to the end of the pass.
