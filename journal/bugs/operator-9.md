# operator-9: concurrent writes make the witnesses record an entry that never existed

- IDs: operator-9
- Status: fixed
- Test: OperatorRequestTest.restartsBesideAnAbsentMonitorAfterConcurrentNotes

Found by a model-run test of 73584b5f. Two monitors with every entry waited for the third.

**Cause.** A pending entry was counted twice once it was in the log.

**Fix.** Proposals are serialized, and each reserves its exact position.

**Cost.** Operator requests commit one at a time.
