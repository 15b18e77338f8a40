# operator-7: a damaged log or snapshot stops a monitor for good

- IDs: operator-7, K55
- Status: fixed
- Test: StorageRepairTest.appendsAgainAfterTheEndOfAFileIsDamaged

Found by a model-run test of 73584b5f. The monitor rejected every entry, and was ready.

**Cause.** Ratis opened a log that ended below its snapshot, or refused one with a gap.

**Fix.** `StorageRepair` reduces the files to their longest usable prefix before Ratis opens them, and moves the rest to `raft.damaged/`. That equals an old disk, which every start assumes.

**Cost.** A start reads the log twice.
