# unreadable-r9-1: An unreadable RocksDB record has no finding once the source has deleted its key, although reads of it fail until the copy applies that delete

- IDs: unreadable-r9-1
- Severity: A
- Status: fixed
- Test: GapConfirmationTest.keepsTheFindingOfAnUnreadableRecordUntilItsDeleteIsApplied, GapConfirmationTest.callsNoCopyLateWhosePendingDeleteMayHideAnUnreadableRecord
- Cases: none

`bit-flips.yaml` showed it once, as `finding_forgotten`: the key left its finding at most 0.6 s before the applier wrote the delete. A copy that lags has no finding for as long as it lags.

**Cause.** The connector omits an unreadable row, so the source agent sees an absent key, which equals the version of any later delete. Only the copy agent knows that the scan omitted rows (`StoreRead.hasUnreadableRows`).

**A wrong guess.** This was first taken for the checker's error, because the connector's page calls such a record `absent`. The checker [allowed it](../checker-changes.md#an-unreadable-record-that-the-source-deletes) for a while, until a model-run review rejected that.

**Fix.** While a shard has unreadable rows, an absence proves no delete above the stored watermark. The key stays in its finding, and the verified position stays at or below the watermark.
If the delete was pending before the damage was read, no key can be named, so the shard is `UNKNOWN` once it lags by over 2 s. The checker's allowance is removed.

**Cost.** Without a stored watermark, such a key stays in its finding until it is written again or the damaged file is gone. If its delete was already pending, it gets none, since the reader cannot tell it from an applied delete.
