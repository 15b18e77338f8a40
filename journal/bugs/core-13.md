# core-13: a partial backup replaces a complete gap table

- IDs: core-13, K49
- Status: fixed
- Test: LargeBackupTest.prefersItsFileToANewerBackup

Found by a model-run test of 73584b5f. With over 4,096 gap keys, a clean restart lost the keys of a finding, and a lost
disk restarted `gap_timeout`.

**Cause.** Such a backup had no keys, yet won by its round number.

**Fix.** A complete file replaces a partial backup until the first round. A partial backup holds the oldest gaps and the
smallest whole groups.

**Cost.** Backup format 3; format 2 is still read. After a lost disk, the keys beyond the backup start their timeout
again, so the first finding is on time but may grow later.
