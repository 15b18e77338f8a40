# api-12: a committed POST can be answered with 503

- IDs: api-12
- Status: fixed
- Test: ResponseBudgetTest.refusesPostOnlyBeforeItRuns

Found by a model-run test of 5809c129. It was a lead from reading, and only a unit test has shown it.

**Cause.** The budget for unsent responses was checked after the handler had run.

**Fix.** A POST is refused before it runs, and its response is always sent.

**Cost.** The budget can be exceeded by the responses of the POSTs in progress, whose number is bounded.
