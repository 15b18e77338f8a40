# record-13: explain calls a skipped delete correct

- IDs: record-13
- Status: fixed
- Test: UnclaimedCopyTest.neverCallsKeyCorrectAfterItsSkippedDeleteLeftTheHistory

Found by a model-run test of 73584b5f. A served record whose delete had left the history was "Present and correct".

**Cause.** Such a key has no position, and every version is valid through no position.

**Fix.** It must be correct through the head.

**Cost.** None.
