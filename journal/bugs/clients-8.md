# clients-8: a dotted member hides the nested one

- IDs: clients-8
- Status: fixed
- Test: ValueEqualityTest.comparesEverySpellingOfDottedName

Found by a model-run test of 73584b5f. A document that was searchable under its old value was `CAUGHT_UP`.

**Cause.** A path stopped at the longest name.

**Fix.** A field with a dotted name has the values of every spelling, on both sides.

**Cost.** Projections with such a declaration get a new fingerprint, and are built again. On a trimmed log their older keys become undecidable.
