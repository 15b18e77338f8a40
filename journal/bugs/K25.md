# K25: skewed producer clocks invert the order of a moved key's versions

- IDs: K25
- Status: open, impossible only if no agent saw the order of the writes; within `KeyHolder.TOLERANCE_MILLIS` that order is unused, and no fix was tried
- Test: ProducerClockTest.overwritesEarlierVersionDespiteSlowProducerClock (expected to fail)

A model-run review found it. Kafka orders no two records of different partitions, so their timestamps are the only evidence. "A, then B" and
"B, then A from a slow clock" leave identical logs, and a copy that holds A is wrong in one and right in the other.

No tolerance closes that: a larger skew has the same effect, and every key that moves within the tolerance would keep its shard `UNKNOWN`
until it is written again. Equal timestamps are `UNKNOWN`. Nothing was changed, and no case was run.
