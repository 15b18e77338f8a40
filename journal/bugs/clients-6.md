# clients-6: nearest does not round ties as PostgreSQL does

- IDs: clients-6
- Status: fixed
- Test: ValueEqualityTest.roundsTieAsDeclared

Found by a model-run test of 73584b5f. Intact rows were `corrupt`.

**Cause.** Every tie was rounded up.

**Fix.** `nearest` has the rules of PostgreSQL's parser and columns. `half_up` has the former rule and fingerprint, for appliers that round by themselves.

**Cost.** Projections with such a declaration get a new fingerprint, and are built again. On a trimmed log their older keys become undecidable.
