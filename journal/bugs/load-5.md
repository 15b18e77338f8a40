# load-5: concurrent notes are not listed oldest first

- IDs: load-5
- Status: fixed
- Test: OperatorRequestTest.listsConcurrentNotesOldestFirst

Found by a model-run test of 5809c129. A note was milliseconds older than its predecessor.

**Cause.** The leader read its clock before the order of the log was decided.

**Fix.** It reads the clock under the lock that serializes proposals; see operator-11. Notes of two leaders with skewed clocks keep the order of the log.

**Cost.** None.
