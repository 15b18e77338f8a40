# clients-5: slow clients exhaust the heap of a monitor

- IDs: clients-5
- Status: fixed
- Test: ResponseBudgetTest.refusesOnlyLargeResponsesUntilStalledClientDisconnects

Found by a model-run test of 73584b5f. 90 clients that did not read a 10 MB list ended a monitor with 1 GiB.

**Cause.** The limit counted queued requests, but not finished responses.

**Fix.** `ResponseBudget` counts the bytes of every response until it is sent, and answers 503 beyond a share of the heap. Small responses and `/metrics` have their own shares.

**Cost.** While stalled clients hold the budget, large lists get 503.
