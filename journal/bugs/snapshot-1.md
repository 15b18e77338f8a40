# snapshot-1: below the snapshot, a pending entry and damage look the same

- IDs: snapshot-1
- Status: open; a fix has failed. Impossible to fix from what the agents read; it is the sixth exception
- Test: IdleShardTest.confirmsNoDeleteThatWasUndoneBelowTheSnapshot, IdleShardTest.confirmsACorruptRecordWithoutAPosition (both expected to fail)

Found by a model-run review during the fix of recorded-3. A copy equals the snapshot at S, and its stored watermark W is below S.
No source agent knows whether the shard has entries between W and S.

**Proof.** A record disappears, and W stays. History A: the source deleted the key and inserted the same content between W and S; the
applier has applied the delete, and stalls. History B: the shard has no entry between W and S, and the record is lost. The snapshot,
the watermark and the copy's feed are equal. The answer is `MISSING`, which A gets until the applier resumes.

**What is `UNKNOWN`.** Changed or extra content has the same two histories, with an update in place of the delete. It is undecidable unless its
stored position rules out an entry between W and S. So is everything once W moves below S.

Judging every key at the watermark is record-4, and judging every key at the snapshot is recorded-3.

**The fixes that a review proposed.**

| Fix | Outcome |
|---|---|
| Answer `UNKNOWN` for an absent record too | Built, by one condition in `KeyEvaluator.mayHoldUnknownVersion`. The undone delete is no longer `MISSING`, but ten other cases of `IdleShardTest` fail: no loss in an idle shard is a finding any more. It hides true losses in plain use, to spare an applier that stalls twice |
| Decode a copy of the subscriber's slot up to the snapshot | Not built. A subscription's watermark follows keepalives, so it passes the snapshot of an idle shard while its worker runs. Those that stay below it are a `query`, `http` or `watermark_key`, which name no slot |
