# procedures-5: raising `source.shards` discarded every shard's state

- IDs: procedures-5
- Status: fixed
- Test: ReloadTest.keepsStateOfTrimmedLogThroughUpgradeAndAddedShards

Found by a model-run test. After partitions were added to a trimmed topic, the old shard was `history_unavailable` for good, or `CAUGHT_UP` despite a lost row under `scope: retained`.

**Cause.** The shard count was part of the binding of each source checkpoint.

**Fix.** Checkpoints are written without it, and read with or without the present count (`SourceBinding`). Calls and transfers between source agents keep the count, so they work with 73584b5f. A PostgreSQL source also changes the name of its durable slot between one table and several, so the reader copies the former slot before the agent drops it (`SlotCleanupTest.continuesHistoryOfOnlyTableWhenSourceBecomesSharded`, case `added-second-table`).

**Cost.** 73584b5f cannot load the new checkpoints, so a downgraded source agent fetches its shards from its peer. An upgrade and a change of `source.shards` must be separate steps.
