# operator-3: one old disk from the time of a single monitor overwrites two logs

- IDs: operator-3
- Status: fixed
- Test: MembershipTest.diskFromBeforeTheGrowthWaitsForTheOtherMonitors

Found by a model-run test of 73584b5f. A confirmed note was lost on all three monitors.

**Cause.** Recovery trusted the members of the newest responding log.

**Fix.** Unless the witnesses confirm that log, recovery also waits for every configured and every witnessed monitor.

**Cost.** Without witnesses, a start waits for a configured monitor that has never joined.
