# core-21: projections that differ only in field order rebuild without end

- IDs: core-21
- Status: fixed
- Test: ContinuousShardTest.backfillsEachProjectionOfSharedId

Found by a model-run test of 73584b5f. The source agent read the topic 143 times in 76 s.

**Cause.** Both projections have one fingerprint, and a backfill built only its first index. The simulation has no reloads, so the test is a unit test.

**Fix.** A build runs one backfill for each unbuilt index, from the same read.

**Cost.** None.
