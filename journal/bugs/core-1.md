# core-1: assumed content counts as evidence under scope: retained

- IDs: core-1, core-18, K14
- Status: fixed
- Test: RetainedScopeTest.confirmsARecordThatReturnsAfterItsDeleteLeftTheHistory

Found by a model-run test of 73584b5f. A deleted record that returned verified as correct, and damage to an idle copy
was `LAGGING`.

**Cause.** On a trimmed log, any content is accepted before a key's first known entry. The source agent forgot deleted
keys, and kept the assumption for keys that it had verified.

**Fix.** Deleted keys stay in the index, up to 524,288 per shard; beyond that `scope_from_position` rises. The
assumption ends once the copy was verified past the first entry. A gap whose entry was trimmed is undecidable.

**Cost.** Up to about 50 MB per trimmed shard. Keys that 73584b5f has already forgotten stay out of scope.
