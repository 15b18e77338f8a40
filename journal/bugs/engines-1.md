# engines-1: after a restore to before a key moved, lag is corrupt

- IDs: engines-1
- Status: fixed
- Test: SharedCopyVerdictTest.reportsLagAfterRestoreToBeforeMove

Found by a model-run test of a table that several Kafka partitions feed. Rows that were correct at the watermarks became findings.

**Cause.** A version counted as overwritten for good, also after the copy had gone back to it.

**Fix.** `OverwriteTracker` ends the overwrite when the copy holds that version again, and no stored watermark covers another shard's entry.

**Cost.** A finding that opens before the watermarks are restored stays until the replay.
