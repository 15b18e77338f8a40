# recorded-4: after a new snapshot, a repaired extra row closes as merged

- IDs: recorded-4
- Status: open, assessed; no fix was built
- Test: FindingPlannerTest.passesNoNoteOfARepairedExtraRowToAnotherKey

Found by a model-run test. The note went to an unrelated finding.

**Cause.** A key that both sides lack after a snapshot may have been renamed. The table does not record that it has read the key since.

**Fix.** None. Closing as repaired where no heir is `unexpected` was rejected, because a renamed row can have another kind. A gap needs
to store the last snapshot in which it was seen.

**Cost.** None.
