# indexes-28: a record that an unread SingleDelete uncovers is not found

- IDs: indexes-28
- Status: fixed
- Test: RecoveryTest.reflectsSingleDeleteThatWasFlushedBeforeFirstRead, SingleDeleteTest, fault case rocksdb-unread-single-delete

Found by a model-run review of the fix of indexes-17: the `SingleDelete` was flushed before the agent's first read, or never logged, and none followed in the WAL. After a compaction the store served the record again, and the view stayed `CAUGHT_UP`.

**Cause.** No table property tells a `SingleDelete` from a delete, and the Java binding exposes no entry's type, so the reader assumed that the files had none.

**Fix.** `TombstoneCounter` decodes the blocks of each SST file that has both point tombstones and writes that the WAL has not shown. Unless it finds as many plain deletes as the file has tombstones, the file's compaction causes a paced scan, and the outputs are inspected in turn. The checkpoint lists such files. Rejected: a scan after each compaction of unread tombstones, which would load every store that deletes.

**Cost.** One more read of such a file. A file that cannot be decoded (zlib, bzip2, a dictionary, separated values, damage) costs a scan when it is compacted. The reader's checkpoint has version 4. The connector uses the LZ4 and Snappy libraries that Kafka's client already brings.
