# tools-11: an agent that restarts during a pause opens findings

- IDs: tools-11
- Status: fixed
- Test: FindingPlannerTest.opensNoFindingFromAReadDuringAPause, ThrottleEndpointTest.keepsAPauseThroughARestartUntilItIsLifted

Found by a model-run test of 959d1bfd. A copy that was rebuilt during a pause got a finding of 50 rows.

**Cause.** A starting agent assumed that there was no throttle, and the leader committed whatever it confirmed.

**Fix.** The agent stores the throttles, with its clock's offset from the monitor's. For an agent that has lost its disk or
never heard of the pause, the leader changes no finding on a read that began before the pause ended.

**Cost.** One small file. A gap that was confirmed just before a pause becomes a finding only after it.
