# indexes-23: an ingestion with atomic_replace_range is taken for a compaction

- IDs: indexes-23
- Status: fixed
- Test: RecoveryTest.tellsIngestionThatReplacesFilesFromCompaction

Found by a model-run test of 73584b5f. A replaced store that lacked a key stayed `CAUGHT_UP`.

**Cause.** Every edit that both adds and deletes files counted as a compaction.

**Fix.** A compaction's output keeps the epoch number of an input. A file with a later one was ingested, and causes a scan.

**Cost.** None.
