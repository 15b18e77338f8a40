# clients-16: an ignored path is compared with an initial value

- IDs: clients-16
- Status: fixed
- Test: ValueEqualityTest.ignoresNestedPathInColumnWithInitialValue

Found by a model-run test of 73584b5f. Rows that differed only in an ignored path were `corrupt`.

**Cause.** The comparison with a column's initial value included ignored paths.

**Fix.** It uses the same hash as the row.

**Cost.** Projections with such a declaration get a new fingerprint, and are built again. On a trimmed log their older keys become undecidable.
