# operator-21: a monitor applies a file that the agent rejects

- IDs: operator-21
- Status: fixed
- Test: ConnectorOptionsTest.validatesTheOtherOptionsWithoutThePassword

Found by a model-run test of 73584b5f. A finding was archived although the file was invalid.

**Cause.** Validation of a store ended at its first unavailable secret.

**Fix.** An unavailable credential is replaced by a placeholder for validation.

**Cost.** None.
