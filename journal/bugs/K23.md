# K23: a flipped base offset in a compacted source blames intact copies

- IDs: K23
- Status: open, the search by timestamp no longer gives up, but a batch without a follower or a new timestamp stays hidden
- Test: ReplicatedTopicCases.findsHiddenBatchWithoutFollowerOrNewTimestamp, ReplicatedTopicCases.findsHiddenBatchAfterClockStep

A model-run program found it, by flipping base offsets on real brokers ([kafka-reader.md](../kafka-reader.md#what-stays-hidden)).

**Cause.** No fetch returns the first batch of a segment whose base offset has moved down, and the hole looks like compaction.

**Partial fix.** `HiddenBatchSearch` answered "not found" after eight lookups that had each returned a visible batch, as after a step of a
producer's clock. It now continues with an exponential and a binary search, until it knows the highest timestamp before the hole's end.

**What remains.** No in-sync follower has the batch, and its timestamps do not exceed all earlier ones or its offset is below the log start.
Every response to a consumer then equals that after compaction. To call every key that only the copy has undecidable would hide each missed
delete whose tombstone has expired. Only the size from `DescribeLogDirs` differs. That needs a cluster privilege, and a count of all bytes
that is atomic with appends and the cleaner; it was not built.

**Cost.** Up to about 100 lookups per segment edge after a step of a clock, instead of eight.
