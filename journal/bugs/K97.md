# K97: during a rebuild, the view-shards of a lost host say `no_quorum` until they are reassigned

- IDs: K97
- Status: not a bug
- Test: RecoveryTest.withholdsTheViewShardsOfAnAbsentAgentWhenEveryDiskLostTheirFindings

Found by a model-run review. The lists that select them get 503.

**Cause.** With the log and the host both gone, nothing shows whether those view-shards had findings.

**Fix.** None is possible: a complete list would be a guess. `partial=true` lists the known findings.

**Cost.** None.
