# record-r10-2: `wait --head` passes a MySQL copy that lacks a commit of a promoted replica while the former primary is still writable

- IDs: record-r10-2
- Severity: A
- Status: fixed
- Test: MysqlContinuityTest.statesNoCommitBoundWhileTwoHostsAcceptWrites
- Cases: none

Found by a model-run test of 18d487a9.

- **Trigger:** A replica in the source's `url` is made writable, and commits a row. The copy still follows the former primary. The wait begins at once
- **What happens:** The wait is verified, and the copy has 99 of 100 rows
- **Promise:** `wait --head`: the copies hold everything that the source had committed before the call. With several writable hosts, the shards are `UNKNOWN`
- **Repeats (failed/run; controls passed/run):** 1/1; 1/1
- **Cause:** Read. The other hosts are probed every 2 s, and a wait causes no probe. PostgreSQL's wait opens a connection, which probes them

**Fix.** A MySQL source is now a `CommitProbe`. Each wait asks all hosts over new connections, and needs the position of the one that is writable (`PrimaryProbe`). That also covers an address that has just moved.
For 2 s after a failure it states none, since a verdict may still rest on the former primary.

**Cost.** Each wait logs in to each host once from each source agent. A host that does not answer delays it by 1 s, and then does not count.
