# L4: In a joined view, a stalled stream that applies an insert which the history has dropped is `MISSING`

- IDs: L4
- Severity: B
- Status: fixed
- Test: DroppedRecordTest

Listed by a model-run review of 04327ffc, and reproduced by that test. The view has no watermark. A root row is inserted and deleted, the history drops both entries, and a stalled stream then applies the insert.

**Cause.** A shard forgets a deleted key with its last entry. The key then counted as never written, so its record was damage.

**Fix.** A derived shard keeps the keys that it forgets in a Bloom filter (`ForgottenKeys`). Such a record is `record_overdue`, like any other whose changes the history has dropped ([L5](L5.md)).
The retained log cannot serve here, since a joined record is no entry of it.

**Cost.** One insertion for each dropped delete, and 120 KiB for each joined view-shard that has one. A foreign record is only `record_overdue` if the filter mistakes its key: 1% of them after 100,000 deletes, and most after a million.
A delete from before the source agent's start is not in the filter; that is part of [K21](K21.md).
