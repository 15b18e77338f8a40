# clients-25: a burst of lists fails the scrapes

- IDs: clients-25
- Status: fixed
- Test: ScrapeIsolationTest.servesMetricsWhileTheQueueOfListsIsFull

A lead of a model-run test of 73584b5f, shown only by the test named here.

**Cause.** `/metrics` shared its threads and its bounded queue with the lists.

**Fix.** It has its own.

**Cost.** Up to four more threads.
