# api-10: under the C locale, findings ack stores a damaged note

- IDs: api-10
- Status: fixed
- Test: FindingCommandsTest.acknowledgesThroughEveryMonitorWithoutChangingVerdict

Found by a model-run test of 5809c129. The note had U+FFFD in place of each non-ASCII byte, and the command exited with 0.

**Cause.** Only `explain --key` checked its argument.

**Fix.** Every text argument is refused if it has U+FFFD.

**Cost.** None.
