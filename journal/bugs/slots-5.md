# slots-5: a crash after the change of publication lost the history

- IDs: slots-5
- Status: fixed
- Test: SlotCleanupTest.continuesHistoryWhenAddedTableNeedsAnotherPublication, ContinuousHistoryTest.writesRequestedCheckpointOfNewTokenAtSamePosition

Found by a model-run test. The former publication was dropped as documented, and the agent was killed. A lagging subscriber became `history_unavailable`.

**Cause.** The checkpoints named the former publication for up to a minute after the added table had a verdict.

**Fix.** The switched tables request checkpoints, and the added table starts only when each has acknowledged one with the new publication. `SourceCheckpoints` writes a requested checkpoint also if only the token has changed, as in an idle database.

**Cost.** One checkpoint per switched table. The added table waits for them, and so also for a full disk to be freed.
