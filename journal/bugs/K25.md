# K25: skewed producer clocks invert the order of a moved key's versions

- IDs: K25
- Status: open; a review disputes the earlier status: impossible if no source agent was running when the two records were written; fixed otherwise
- Test: MovedKeyTest.prefersObservedOrderToSkewedTimestamps, MovedKeyTest.makesOnlyKeyOfUnknownOrderUndecidable; expected to fail: MovedKeyTest.confirmsNoGapOfSkewedEntriesWhoseArrivalNoAgentSaw

A model-run review found it. Kafka orders no two records of different partitions, so their timestamps are the only evidence. "A, then B" and
"B, then A from a slow clock" leave identical logs, and a copy that holds A is wrong in one and right in the other.

No tolerance closes that: a larger skew has the same effect, and every key that moves within the tolerance would keep its shard `UNKNOWN`
until it is written again. Equal timestamps are `UNKNOWN`. Nothing was changed, and no case was run.

**Fix.** With the [merged versions](../merged-versions.md), each version keeps its timestamp and when the agent saw it arrive (`CommitOrder`). Arrivals over 5 s apart decide.
Otherwise the two orders must agree, or else only that key is undecidable. An agent that reads both records later, as on its first start, has only the
timestamps. So does one for which they arrive within one read, or within 256 ms of their timestamps.

**The review's proposal was not built.** It makes a key undecidable if only timestamps order its versions, and the copy holds the other partition's last one. That ends the false `MISSING`,
but each real skip of a moved key from before the installation would be `UNKNOWN` for good, also with correct clocks. The false healthy answer would remain.
