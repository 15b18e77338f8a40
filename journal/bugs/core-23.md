# core-23: changing max_lag interrupted the audit of a ttl view

- IDs: core-23
- Status: fixed
- Test: DeviationLimitTest.keepsSessionOnlyIfTimeoutsChange

Found by a model-run test of 73584b5f. The view was `unverified` for 5 to 35 s.

**Cause.** Any difference in the policy discarded the session.

**Fix.** A running session adopts new timeouts.

**Cost.** None.
