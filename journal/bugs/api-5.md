# api-5: an expression of type timestamp reduces an epoch number to a double

- IDs: api-5
- Status: fixed
- Test: ValueEqualityTest.keepsDigitsOfEpochNumberThatExpressionSelects

Found by a model-run test of 5809c129. The intact row was `corrupt`.

**Cause.** The fix of clients-7 covered only the numeric types and `json`.

**Fix.** It also covers a field with `epoch_unit`.

**Cost.** Such projections get a new fingerprint; see api-8.
