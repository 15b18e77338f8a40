# kafka-7: `kafka-log` ignored a flipped bit in a commit marker

- IDs: kafka-7
- Status: fixed
- Test: KafkaLogFilesTest.namesTransactionWhoseCommitMarkerHasFlippedBit

A model-run test flipped a bit in a follower's commit marker, and the replica stayed `CAUGHT_UP`.

**Cause.** `CommittedLog` used the corrected copy of the marker, and dropped the fact that it was damaged.

**Fix.** The live records of that transaction are `corrupt`. Damage to a batch on which no live record rests is K8.

**Cost.** None.
