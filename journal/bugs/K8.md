# K8: `kafka-log` reported no flipped bit in an overwritten record

- IDs: K8
- Status: fixed
- Test: KafkaLogFilesTest.reportsFlippedBitInOverwrittenRecord, KafkaLogFilesTest.reportsLostBatchWithoutLiveRecordUntilRepair

A model-run scenario found it. No consumer or follower could read a batch, and the replica was `CAUGHT_UP`.

**Cause.** Damage reached the verdict only through the latest record of a key. An overwritten or aborted batch has none.

**Fix.** `LogCursor` keeps the offset of the first damage, and the reader passes it to `CopySink.markStorageDamaged`. Unlike an unavailable
shard, such a shard is still audited, so findings open and close as before. While it has no finding, it is `UNKNOWN` (`copy_unreadable`) with
that offset. It is not `MISSING`, because every key's latest version is intact, and a batch with several flipped bits has no known key.
The fault case is `flipped-overwritten-record`.

**Cost.** Writing a key again closes its finding, but the shard is `CAUGHT_UP` only once the batch is replaced. The reader's checkpoint has
version 3, so each log is decoded once after the upgrade.
