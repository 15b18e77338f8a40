# unreadable-r9-1: An unreadable RocksDB record has no finding once the source has deleted its key, although reads of it fail until the copy applies that delete

- IDs: unreadable-r9-1
- Severity: A
- Status: open
- Test: GapConfirmationTest.keepsTheFindingOfAnUnreadableRecordUntilItsDeleteIsApplied (expected to fail)
- Cases: none

`bit-flips.yaml` showed it once, as `finding_forgotten`: the key left its finding at most 0.6 s before the applier wrote the delete. A copy that lags has no finding for as long as it lags.

**Cause.** The connector omits an unreadable row, so the source agent sees an absent key, which equals the version of any later delete. Only the copy agent knows that the scan omitted rows (`StoreRead.hasUnreadableRows`).

**A wrong guess.** This was first taken for the checker's error, because the connector's page calls such a record `absent`. The checker [now allows it](../checker-changes.md#an-unreadable-record-that-the-source-deletes), and a model-run review rejected that.
The allowance stays only so that this bug does not fail the scenario at random.

**Next.** While a shard has unreadable rows, keep an absent key in its finding until the watermark has passed the delete. Then remove `CopyReplay.findFlippedRecordEnd`.
