# kafka-4: every row was hashed in the columns of partition 0

- IDs: kafka-4
- Status: fixed
- Test: SharedCopyVerdictTest.comparesEachPartitionInItsOwnColumns

A model-run test found that an intact row was `corrupt`, or a wrong value `CAUGHT_UP`, if its partition had a column that partition 0 lacked.

**Cause.** `RowMapper` hashes a row before its shard is looked up, and used the lowest shard's form.

**Fix.** While the shards' forms differ, it states the hash in each form, and `PlacedRecords` shows each shard its own. One common form would be
wrong: a partition with only later records does not know that a column was added. Both cases were rerun and passed.

**Cost.** While the partitions' columns differ: one hash per row and distinct form, and about 32 bytes for each hash that differs.
