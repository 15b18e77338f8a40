# recorded-5: an idle shard that has a gap names no further loss

- IDs: recorded-5, operations-6
- Status: fixed
- Test: IdleShardTest.confirmsASecondLossAfterAMove, confirmsASecondLossAfterANewSnapshot, confirmsASecondLossAfterTheWatermarkFallsBelowTheSnapshot

Found by model-run tests. After a move, a new snapshot, or a restart that lowered a subscriber's watermark, a second lost
row stayed undecidable.

**Cause.** The fix of record-4 required the whole copy to be verified at the present snapshot, which one gap prevents.

**Fix.** It suffices that every differing key is in a finding, or has a gap under a watermark that has not moved since
the copy was verified. Keeping the old proof through a rewind was rejected: a copy that is restored from a backup would
be `MISSING`.

**Cost.** None. A row that is lost before the first round after such an event, or is not yet in a finding at a move or a
rewind, is undecidable (K50). It keeps later losses undecidable too.
