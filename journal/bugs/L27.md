# L27: A corrupt base offset in a compacted topic without a follower blames intact copies

- IDs: L27
- Severity: B
- Status: open; no fix is possible without hiding a true loss
- Test: expected to fail: ReplicatedTopicTest.findsHiddenBatchOfTrimmedLogWithoutFollower

Listed by a model-run review of 04327ffc.

- **Trigger:** A corrupt base offset in a compacted topic that does not start at offset 0, with no follower to show it
- **What happens:** Intact copies are blamed
- **Promise:** P2
- **Evidence:** `journal/bugs/K23.md`

**Proof.** The only sign left is that the log's size exceeds the bytes that fetches return ([K23](K23.md)). History A: the log starts at a segment's first byte, and a batch is hidden. History B: `DeleteRecords`, or a former leader's retention,
has put the start inside the first segment, whose dead bytes have the size of that batch, and compaction has removed the batch. Kafka 4 states no segment's base offset to a client, so every response is equal. In B, a copy with
content that the log does not explain is damaged, and `UNKNOWN` for each excess would last until that segment is removed. A `kafka-log` view of the replica reads the files, and finds the batch.
