# K79: an unconfirmed gap takes the position of a later snapshot

- IDs: K79
- Status: open, assertions restored
- Test: SourceSnapshotTest.keepsKindsAndPositionsOfUnconfirmedGaps (expected to fail)

Found by a model-run review. The test had lost its assertions on the kinds and positions of unconfirmed gaps. Restored, they fail: after both source agents are replaced, a gap has the snapshot's position, and `stale` becomes `corrupt`. Its age stays.

**Cause.** An unconfirmed gap takes what the present source agent knows, and a snapshot has no earlier versions.

**Fix.** None yet.

**Cost.** None.
