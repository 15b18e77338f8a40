# K71: a merged finding does not name its successor

- IDs: K71
- Status: fixed
- Test: RecheckTest.namesSuccessorOfMergedFinding

Known before this round. `findings show`, `export` and `recheck` said only that it was merged.

**Cause.** The history does not store the heirs.

**Fix.** They and the finding's page name the open findings of its view-shard, which hold whatever remains, also after a further merge. The heirs are not stored, since monitors that loaded an older snapshot would then differ in their state digest.

**Cost.** The list may include unrelated findings of that view-shard.
