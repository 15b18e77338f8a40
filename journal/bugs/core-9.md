# core-9: added source agents discarded the state of the shards that moved

- IDs: core-9
- Status: fixed
- Test: ReloadTest.movesShardOfTrimmedLogToNewAgents

Found by a model-run test of 73584b5f. On a trimmed topic, shards that went to two new agents stayed `history_unavailable` for good.

**Cause.** The former owners deleted their checkpoints at the reload, and the new ones asked only each other.

**Fix.** A former owner keeps and offers the checkpoint, also across restarts, until a new owner reports as much history (`ReleasedShards`). An agent asks all source agents about a shard that lacks a state or the start of its log, so the order of reloads does not matter. An agent that is removed from the cluster file cannot be asked: the manual says to remove one at a time.

**Cost.** With more source agents than `agents_per_shard`, one more small call per agent and poll while a shard is incomplete. A former owner decodes each released checkpoint once. No format or protocol change.
