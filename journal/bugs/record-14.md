# record-14: explain misses a write that the auditing agent knows

- IDs: record-14
- Status: fixed
- Test: ExplainTest.reportsPendingWriteThatOnlyTheAuditingAgentHasRead

Found by a model-run test of 73584b5f. A third of the answers for a pending write were `CAUGHT_UP`.

**Cause.** The position came from the first source agent to answer, which could be behind.

**Fix.** For a request by key, the auditing agent uses its own position if that is higher.

**Cost.** One new protocol field, which older agents ignore.
