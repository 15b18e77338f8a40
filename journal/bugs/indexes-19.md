# indexes-19: a new reader refuses a logged database with two families

- IDs: indexes-19
- Status: fixed
- Test: ColumnFamilyTest.readsLoggedDatabaseInEveryState

Found by a model-run test of 73584b5f. An intact store was `copy_unreadable` until its next flush.

**Cause.** The sequence numbers of the other family's writes were in an older WAL file, which a new feed did not read.

**Fix.** The feed continues from the last batch of the older live WAL files.

**Cost.** A new reader reads one more WAL file.
