# turns-r9-1: No round ends while two starved source agents run in turns

- IDs: turns-r9-1
- Severity: C
- Status: fixed
- Test: SlowAgentTest.namesAndClosesAFindingWhileAgentsRunInTurns
- Cases: none

Found by a model-run sweep of the simulation, and not shown on processes. If each agent was stopped for 3 s in 5 s, a lost record was in no finding after 600 s, and the verdict stayed `UNKNOWN`.

**Cause.** A copy agent left a source agent after 2 s of silence, and dropped its open round. The other agent had just stopped by then, and was left in turn just before it ran again.

**Fix.** Once all agents have been left without a result, an open round waits 4 s, and twice as long after each further change, up to the timeout of a reply.

**Cost.** The third failover in a row without a result takes 4 s instead of 2. [Takeover](../takeover.md#overload-must-not-hide-a-finding) has the sweep.
