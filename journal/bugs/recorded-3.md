# recorded-3: a copy that is only behind the snapshot is MISSING

- IDs: recorded-3
- Status: fixed
- Test: IdleShardTest.confirmsNoRecordThatAnEntryBelowTheSnapshotMayExplain

Found by a model-run test of 13c9ece9. An applier wrote an insert whose delete also preceded the snapshot, and stopped
before it committed its cursor.

**Cause.** The fix of record-4 took equal contents for proof that no entry below the snapshot was pending.

**Fix.** A stored record that may be such an entry's version, because it has no position or one between the watermark
and the snapshot, is judged at the watermark, as in 73584b5f. An absent record is still judged at the snapshot.

**Cost.** A corrupt or extra record of that kind is `UNKNOWN` until the watermark passes the snapshot. That, and the
remaining false `MISSING`, are [snapshot-1](snapshot-1.md).
