# procedures-7: a new source agent was ready before it had its peer's state

- IDs: procedures-7
- Status: fixed
- Test: ReloadTest.reportsProblemUntilNewAgentHasHistoryOfItsPeer

Found by a model-run test. Two source agents of a trimmed topic were replaced in turn, each after `catchup nodes` showed no problem. The state of the trimmed keys was lost, and a deleted row was `CAUGHT_UP` under `scope: retained`.

**Cause.** A shard was ready once its head was current, even if the peer had refused the transfer or had more history.

**Fix.** A shard is not ready while a peer has a more complete state. While a shard lacks early history and the last poll did not show a peer's state, the agent reports a problem, but the shard counts as ready. An agent that has left the cluster file still hands nothing over, because its peers no longer trust it; it keeps its checkpoints.

**Cost.** On a trimmed log, `catchup nodes` also shows a problem for the peer of a stopped source agent.
