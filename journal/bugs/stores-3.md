# stores-3: a watermark of the old timeline turns lag into MISSING

- IDs: stores-3
- Status: fixed
- Test: HostSelectionTest.discardsSubscriptionWatermarkOfLostWal

Found by a model-run test of 73584b5f. After a failover that lost some WAL, commits that the subscriber had yet to receive were `absent`.

**Cause.** The copy kept the last position of the apply worker, which lay above the fork.

**Fix.** When the server of the source changes or restarts, the watermark is the progress of the origin, from which the subscription resumes, until the worker reports another position.

**Cost.** The watermark of a stopped subscription may fall after a restart of the source.
