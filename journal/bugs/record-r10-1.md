# record-r10-1: An intact PostgreSQL subscriber is `MISSING` if it follows a promoted standby while the former primary still runs

- IDs: record-r10-1
- Severity: B
- Status: open, partly fixed
- Test: ReplacedServerTest; the fault case `postgresql-switchover-with-overlap`
- Cases: none

Found by a model-run test of 18d487a9.

- **Trigger:** A standby in the source's `url` is promoted, and the subscriber applies its writes. The former primary stops 3 s later
- **What happens:** The new rows are `corrupt`, with durable findings, until the agents have switched
- **Promise:** P2. The connector's page says that the views are `UNKNOWN` while two hosts are writable
- **Repeats (failed/run; controls passed/run):** 1/1, and 2 of 4 such switchovers under random faults; 1/1
- **Cause:** Read, and the logs agree. `HostSelector` probes the other hosts every 3 s, and a gap is confirmed in 200 ms. The lookup before a finding asks the former primary. It is [mysql-r7-8](mysql-r7-8.md) for PostgreSQL

**Fix.** The lookup before a finding first probes all hosts, or the one address, and waits up to 0.5 s for them. The round that would confirm the gap needs a later head, which the reader then refuses.
If the agent knows none of the keys, the lookup is made without any.

Failing the lookup alone would not do, since a failed lookup blocks no finding.

**Cost.** While gaps appear, up to one login per second to each host. A host that does not answer delays such a lookup by 0.5 s.

**What remains.** Read, not run: a lookup within a second of another one probes nothing, so a switchover during other gaps can still give a finding.
