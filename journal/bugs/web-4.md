# web-4: the record page stays healthy for 16 s without a monitor

- IDs: web-4
- Status: fixed
- Test: WebUiScreensTest.marksRecordOutdatedWithinMaxVerdictAge

Found by a model-run test of 73584b5f. The page showed `CAUGHT_UP` with an age of 1.5 s.

**Cause.** It accepted data as old as its request timeout.

**Fix.** Every page has the same limit of 6.5 s.

**Cost.** An explanation that takes longer is shown as the last known one.
