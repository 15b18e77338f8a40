# clients-12: a stalled monitor applies an abandoned pause after the resume

- IDs: clients-12
- Status: fixed
- Test: OperatorRequestTest.ignoresADelayedRepetitionOfAPauseAlsoAfterARestart

Found by a model-run test of 73584b5f. Every view was paused again.

**Cause.** The CLI repeated the request elsewhere, and nothing identified it.

**Fix.** The CLI sends an `Idempotency-Key`, and the replicated state remembers the last 10,000 requests. A request whose client has left is dropped.

**Cost.** New fields in batches and snapshots.
