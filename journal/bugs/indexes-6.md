# indexes-6: a _source that cannot be rewritten stops the audit

- IDs: indexes-6
- Status: fixed
- Test: IndexChangeTest.readsOtherDocumentsBesideSourceThatCannotBeRewritten

Found by a model-run test of 73584b5f. One such document made the whole view `UNKNOWN`.

**Cause.** The fallback needed the node to parse the source, and the agent to parse the result.

**Fix.** The hit is finally fetched without its source, and is `corrupt`.

**Cost.** None.
