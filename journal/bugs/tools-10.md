# tools-10: a monitor with an outdated file ends the CLI's failover

- IDs: tools-10
- Status: fixed
- Test: ClientCommandsTest.triesTheNextMonitorIfOneLacksTheViewOrTheToken

Found by a model-run test of 959d1bfd. Commands for a new view exited with 3, although two monitors served it.

**Cause.** Every 4xx counted as the answer of the whole cluster.

**Fix.** 401, 403 and 404 depend on one monitor's file, so the CLI tries the others before it reports one.

**Cost.** A misspelled view costs one request to each monitor.
