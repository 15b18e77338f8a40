# indexes-18: another family's flush ends the UNKNOWN for unlogged writes

- IDs: indexes-18
- Status: fixed
- Test: ColumnFamilyTest.failsUntilDefaultFamilyFlushesItsUnloggedWrite

Found by a model-run test of 73584b5f. Ten present records were `absent`, and an unlogged delete was `CAUGHT_UP`.

**Cause.** A gap in the WAL counted as flushed once the MANIFEST's last sequence number, which covers all families, had passed it.

**Fix.** The gap lasts until the default family has flushed through it. The reader stays open meanwhile, since a new one could not tell whose writes they were.

**Cost.** An unlogged write to another family also means `UNKNOWN` until the default family flushes: no file tells the two apart.
