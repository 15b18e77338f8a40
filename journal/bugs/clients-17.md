# clients-17: recheck of a closed finding checks nothing

- IDs: clients-17
- Status: fixed
- Test: FindingCommandsTest.rechecksWithScrubAndClosesOnlyAfterRepair

Found by a model-run test of 73584b5f. It exited with 0 while the record was lost again.

**Cause.** The earlier closure was reported as the outcome.

**Fix.** The store is scrubbed and audited in any case. The finding's first key is then inspected, and its range must have no gap.

**Cost.** Such a recheck takes as long as any other.
