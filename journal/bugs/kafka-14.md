# kafka-14: a truncated row of an idle partition is `LAGGING`

- IDs: kafka-14
- Status: open, no fix tried
- Test: none; the fault case `truncated-idle-partition`

A model-run test found it. A `TRUNCATE` in another partition takes this partition's next offset, which no consumer group can commit before a
record has it.

That position is claimed once the watermark of the other partition has passed the truncation. The source agent knows where the truncation
is, but only the copy agent has both watermarks, so a fix needs new fields in the round. The finding opens when the partition's next record
is applied.
