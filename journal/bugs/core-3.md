# core-3: a finding closes as repaired while its record is wrong

- IDs: core-3, core-15, record-7, clients-10
- Status: fixed
- Test: RepairProofTest.followsASecondSkippedWriteAndOutlastsAnOutdatedRepair

Found by a model-run test of 73584b5f. After a second skipped write, a finding kept its first kind and position. An
outdated repair, or a delete and an insert in the source, then closed it and dropped its notes.

**Cause.** A confirmed gap never changed, and any record that was valid at its position counted as a repair.

**Fix.** `RepairRule` lets a confirmed gap follow its key. A record that the copy has not changed must be the latest
version. After the copy moves the key forward, the position stays for `gap_timeout`, so a hot key that trails still
closes.

**Cost.** A finding whose key the source deletes and inserts again stays open until the copy has the new record. One
more column in memory per gap.
