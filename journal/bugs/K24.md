# K24: a key that was deleted through another partition is `absent` in a copy that is audited later

- IDs: K24
- Status: open, fixed only if one source agent follows both partitions
- Test: CrossShardDeletesTest.keepsTheDeleteOfAVersionThatAnotherAgentFollows, CrossShardDeletesTest.keepsOnlyTheDeleteOfAnEarlierLiveVersion

A model-run review found it. The fault case `moved-delete-late-copy-agent` shows it. A source agent trims nothing in its first
`history_retention`, so it takes a copy agent that starts later without its own record of the move: a new view, or a lost disk.

**Cause.** The source agent forgets a deleted key with its history, so no lookup finds the tombstone.

**Partial fix.** Before a trim, `CrossShardDeletes` looks up each expiring delete in the agent's other shards. If it follows a live version
there by over 5 s, the key stays in the index, and so in checkpoints. Only the lookup of an absent record sees such a key, and the log's
timestamps then order the two. If the log no longer has the tombstone, it has the old version live, and `absent` is right.

Keeping the deletes of unknown order too was built and dropped. An application that moves keys with a tombstone and an insert would pin them
all, and the loss of over 128 of them would be `UNKNOWN` instead of `MISSING`.

**What remains.** The tombstone is still forgotten in these cases:
- Another agent follows the old partition, which takes more source agents than `agents_per_shard`.
- It never was in the history with its time, as at the first read of a compacted topic, or it left by `history_max_size` or a restart.
- No copy with looked-up shards was configured when it expired.

**Cost.** Only with such a copy: one lookup per delete and local shard, and the history is trimmed only by size while a shard is rebuilt.
