# core-r7-11: An intact sink is `MISSING` if its topic gains a partition while the bootstrap brokers are down

- IDs: core-r7-11
- Severity: B
- Status: fixed
- Test: NamedTopicsTest.withholdsHeadsWhileListingLacksAPartition

Found by a model-run test of 04327ffc.

- **Trigger:** A topic gains a partition while the only broker of `bootstrap_servers` is down. The reader goes on with the other broker
- **What happens:** The same false findings, in a sink of 22 rows, beside the view's `UNKNOWN` verdict for the listing
- **Promise:** P2, U8, V1
- **Repeats:** 3/3; 2/2
- **Cause:** Read. `TopicLister` asks only the bootstrap brokers, so no agent learns of the partition, yet `TopicReader.java:229` resumes the old ones after 10 s. Fixing core-r7-4 in the copy agent's handover would leave this

**Fix.** `TopicLister` asks every broker that it knows, so the case `added-partition-without-listing` passes. `TopicReader` still resumes after 10 s, whether or not a listing has succeeded.

**Second fix.** The 10 s now count from the last description at which the agent's own listing had fewer partitions than the topic. That also covers a reader that starts after the partition was added.
An agent that has had no listing at all since its start still relies on the timer alone.
