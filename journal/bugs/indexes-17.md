# indexes-17: a record that SingleDelete uncovers is not found

- IDs: indexes-17
- Status: fixed
- Test: RecoveryTest.reflectsVersionThatSingleDeleteUncovers

Found by a model-run test of 73584b5f. After a flush the store served a deleted record again, and the view stayed `CAUGHT_UP`.

**Cause.** `SingleDelete` was followed like a delete, although a flush or compaction drops it with only one version of its key.

**Fix.** Once the WAL has shown a `SingleDelete`, flushes and compactions cause paced scans. One that the agent never read is indexes-28.

**Cost.** Such a store is scanned for up to a quarter of the time.
