# agent-1: an agent looked healthy with a dead or blocked thread

- IDs: agent-1
- Status: fixed
- Test: PeriodicThreadTest.continuesAfterStepSetsInterruptFlagOrIsInterrupted

Found by a model-run test of plugins, and by a model-run review of each long-lived thread and client. A plugin that set its thread's interrupt flag left its view `UNKNOWN` for good, with no log line and no problem in `catchup nodes`.

**Cause.** `PeriodicThread` took any interrupt for its own shutdown, and died of a checked exception or a failed setup. Nothing noticed a blocked step. An `Error` silently ended the polling of the cluster file, and one in `OrderedPipeline` left a half-changed shard in use. The shared client of `health_url` was never replaced.

**Fix.** Only `close` ends a `PeriodicThread`. A step that uses no CPU time for a minute, or three failed steps in a row, are logged and shown by `catchup nodes`. A blocked step is interrupted after two minutes; that timeout doubles each time, so a slow step still finishes. A linkage error rejects the cluster file, and other errors in those two places stop the process. A terminated client is replaced.

**Cost.** One thread, and one more field in the node status. A call that ignores interrupts, as on a hung disk, stays reported until it returns: exiting would stop the audits of the agent's other stores.
