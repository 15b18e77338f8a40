# K78: two tests may have races

- IDs: K78
- Status: open, the race in SourceSnapshotTest is fixed; the failure of ConcurrentWriterTest did not recur
- Test: SourceSnapshotTest.keepsKindsAndPositionsOfFindings; no expected failure, since no trigger is known

Found by a model-run review and one failed run.

**Cause.** After restarting all nodes, `SourceSnapshotTest` waited for a verdict, which shows the snapshot of only one
source agent. The other could take its snapshot after the next write. That was found by reading, and never seen.

**Fix.** The test also waits until both source agents are ready. Its assertions are unchanged.

RocksDB's `ConcurrentWriterTest` failed once on two cores, and the failure was not recorded. Its three seeds have since
passed six more runs on two busy cores. The cause is unknown, and may be in the product.
