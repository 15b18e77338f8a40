# K25: skewed producer clocks invert the order of a moved key's versions

- IDs: K25
- Status: open, partly fixed; impossible if no source agent was running when the two records were written
- Test: MovedKeyTest.prefersObservedOrderToSkewedTimestamps, MovedKeyTest.makesOnlyKeyOfUnknownOrderUndecidable, MovedKeyTest.confirmsNoGapOfSkewedEntriesThatArriveTogether; expected to fail: CommitOrderTest.doubtsSkewedTimestampsOfEntriesThatNoAgentSawArrive

A model-run review found it. Kafka orders no two records of different partitions, so their timestamps are the only evidence. "A, then B" and
"B, then A from a slow clock" leave identical logs, and a copy that holds A is wrong in one and right in the other.

No tolerance closes that: a larger skew has the same effect, and every key that moves within the tolerance would keep its shard `UNKNOWN`
until it is written again. Equal timestamps are `UNKNOWN`. Nothing was changed, and no case was run.

**Fix.** With the [merged versions](../merged-versions.md), each version keeps its timestamp and when the agent saw it arrive (`CommitOrder`). Arrivals over 5 s apart decide.
Otherwise the two orders must agree, or else only that key is undecidable. An agent that reads both records later, as on its first start, has only the
timestamps. So does one for which they arrive within one read, or within 256 ms of their timestamps.

**Records that arrive together.** If an agent saw both arrive within 2 s, but their timestamps are 5 s to 1 h further apart, the timestamps are no times of arrival. A copy that holds the version which they call older is then undecidable
instead of `MISSING`. It costs the finding of such a skip, for a producer that replays event times.

**The review's proposal failed.** I built the same rule for records that no agent saw arrive, with timestamps up to 1 h apart. It hid a true loss with correct clocks: in
`SharedCopyAgentTest.remembersDeleteThatEndsVersionOfAnotherAgent`, a record that returned after its delete got no finding. That would hold for every key that had moved so quickly before the installation, so I removed it.
The false healthy answer remains in both cases.
