# engines-2: a key that returns to a former partition makes lag absent

- IDs: engines-2
- Status: fixed
- Test: SharedCopyVerdictTest.reportsLagOfKeyThatReturnsToFormerPartition

Found by a model-run test of a table that several Kafka partitions feed. Rows that only lagged became findings.

**Cause.** The shard lost its overwritten version as soon as it had a newer entry.

**Fix.** It keeps that version until the copy holds the new entry, or the stored watermark covers it.

**Cost.** None. A copy without a stored watermark is judged as before.
