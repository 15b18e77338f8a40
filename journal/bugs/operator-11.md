# operator-11: a note gets status 200 and is dropped, or is stored twice

- IDs: operator-11, record-5, record-6
- Status: fixed
- Test: OperatorRequestTest.storesEveryAcceptedNoteWhileItsFindingCloses

Found by a model-run test of 73584b5f. Notes were lost when their finding closed or merged at that moment, and concurrent ones exceeded the limit.

**Cause.** The checks ran before the commit, on a state that could change.

**Fix.** The leader plans a request on one version of the state, and its batch applies only to that version. A note with the author and text of a stored one adds nothing.

**Cost.** Operator requests commit one at a time.
