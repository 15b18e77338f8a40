# postgresql-17: a lock on one table of a copy makes its other shards UNKNOWN

- IDs: postgresql-17
- Status: fixed
- Test: FleetVerdictTest.auditsOtherTablesOfCopyWhileOneIsLocked

Found by a model-run test of 73584b5f. The other shards were `evidence_expired` for 23 s of each minute.

**Cause.** The lock failed the scrub, and the new snapshot waited 30 s for open write transactions on the thread that reads all tables.

**Fix.** While another table is audited, that wait continues across reads, and only the waiting table is `UNKNOWN`.

**Cost.** None.
