# scale-r7-4: One slow source agent leaves its shards `UNKNOWN` for minutes

- IDs: scale-r7-4
- Severity: C
- Status: fixed
- Test: CompactionLookupTest, SlowAgentTest, TakeoverTest
- Cases: none

Found by a model-run flood of 04327ffc on separate machines. Up to 3,200 view-shards were `source_agent_behind`, one for 243 s, and still 50 s after the load. A second such run showed it again.

**Cause.** Not the slow machine. In the second run the affected agent's loops used under a fifth of a core. Its log had a period of 3 s, and for a minute after the load its machine received 135 MB/s while it hashed nothing.
A skipped entry of a compacted topic whose key has a later write needs a lookup in each replica. The reader's own thread made those, for 256 offsets in the order of their keys' hashes, and each offset cost a whole batch of the hot shard.
After 3 s the lookup failed, kept nothing, and was repeated. So all shards got one read in 3 s, and the gaps were never confirmed. No profile of that agent exists; the cause is inferred from those counters, the code and the runs below.

**Fix.** Lookups have a thread of their own, and no timeout but that of each fetch. They go in the log's order, with up to 4,096 neighbors at once. An agent that does lack CPU time is now [taken over](../takeover.md).

| 100,000 skips at 6,000 writes/s, three brokers; one run each | Before | After |
|---|---|---|
| Outcome | Failed: 24 late closures, 11 s without a fresh verdict | Passed, all fresh |
| All skips named (s) | 9.1 | 4.1 |
| Received by the source agents (GB); the writes are 0.33 | 9.4 | 5.2 |

The later commit also had other changes to floods. With those, the flood on separate machines passed, with every verdict fresh.

**Cost.** A plugin's `CompactionProbe` must be thread-safe. The lookups may keep one connection busy half of the time, instead of a nominal quarter.

**Left.** Each round finds more skipped keys with a later write, all over the skipped range, so that range is still read about 18 times. A key that was incorrect before it had a later write needs no lookup, since compaction could not have removed its entry.
