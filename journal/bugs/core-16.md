# core-16: a lowered scrub_period made the view scrub_overdue

- IDs: core-16
- Status: fixed
- Test: ReloadTest.scrubsAtOnceAfterPeriodIsLowered

Found by a model-run test of 73584b5f. The state lasted for the old period.

**Cause.** The scrub slept for the pause that it had planned under the old period.

**Fix.** A shorter period requests a pass at once.

**Cost.** One pass that only `scrub_max_rate` paces.
