# remainder-r8-4: With Kafka or `standby_url`, lag is understated after the downtime of a source agent whose clock is behind

- IDs: remainder-r8-4
- Severity: C
- Status: open, partly fixed
- Test: CommitTimeTest of PostgreSQL and of MySQL; the fault case `agent-clock-hides-lag`
- Cases: none

It remains of [record-r8-8](record-r8-8.md), whose fix ends only the false `CAUGHT_UP`. An entry that no agent saw arrive is dated by the difference of two hosts' wall clocks.

**Fix.** The reader of a PostgreSQL or MySQL primary reads the server's clock with its settings, and converts each commit time to the agent's clock (`ClockLead`). Only the part of the difference that the
query's round trip cannot explain counts.

**Cost.** One more short query per second on a MySQL source.

**What remains.** A Kafka broker states its clock to no consumer, and a record's timestamp may be its producer's. Under `standby_url` the reader would have to ask the primary; that was not built.
