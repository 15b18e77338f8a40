# kafka-14: a truncated row of an idle partition was `LAGGING`

- IDs: kafka-14
- Status: fixed
- Test: TopicVerdictTest.findsSkippedTruncationInIdlePartition

A model-run test found it; the fault case is `truncated-idle-partition`.

**Cause.** A `TRUNCATE` in another partition takes this partition's next offset, which no consumer group can commit before a record has it.

**Fix.** One source agent serves all partitions of a Debezium topic, so it has both watermarks. `TruncationClaims` raises a stored watermark
to that offset if no other entry lies above it, and the watermark of the truncation's own partition has passed the truncation. The resume
tokens tell which partition that is. The claim ends when a record takes the offset.

The truncation's own offset is not saved. After a restart, that partition's watermark must reach the position of the checkpoint instead.

**Cost.** Meanwhile the verdict's `watermark` is the raised one. No format or message changed.
