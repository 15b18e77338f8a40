# K79: a gap took the position of a later snapshot

- IDs: K79
- Status: fixed
- Test: SourceSnapshotTest.keepsKindsAndPositionsOfUnconfirmedGaps, keepsKindsAndPositionsOfFindings

Found by a model-run review. The test had lost its assertions on the kinds and positions of unconfirmed gaps. Restored, they failed: after both source agents were replaced, a gap had the snapshot's position, and `stale` became `corrupt`. Since the fix of core-15, the kind of a finding changed too.

**Cause.** A gap took what the present source agent knows, and a snapshot has no earlier versions.

**Fix.** While the copy's record is unchanged, an inexact position does not move a gap, and a record that was seen to be an older version stays `stale`.

**Cost.** None.
