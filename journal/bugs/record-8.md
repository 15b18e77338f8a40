# record-8: during a rebuild, metrics and filtered verdicts say that there are no findings

- IDs: record-8
- Status: fixed
- Test: OperatorRequestTest.statesNoCountOfFindingsDuringARebuild

Found by a model-run test of 73584b5f. `catchup_open_findings` was 0.

**Cause.** Both checked only the read barrier.

**Fix.** While a view is rebuilt, its zero counts are absent, and the filters `has_findings` and `status=MISSING` get 503.

**Cost.** None.
