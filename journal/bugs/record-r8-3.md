# record-r8-3: A Kafka broker that no longer fetches the cluster's metadata keeps its lease, so its old head makes a copy that lacks committed records `CAUGHT_UP`

- IDs: record-r8-3
- Severity: A
- Status: fixed
- Test: StalledMetadataTest.statesNoHeadOfFormerLeader
- Cases: `stalled-metadata`, `stalled-metadata-without-new-leader`

Found by a model-run test of 0cac0bed.

- **Trigger:** A proxy drops only the leader's metadata fetches from the controller; its heartbeats and forwarded requests pass. 10 s later the partition is reassigned to the other broker, which commits 60 records
- **What happens:** `wait/head` says `verified`, and verdicts are `CAUGHT_UP` with the old head and an age under 1 s. That lasted 3 s after the commit, or for all 45 s observed if the agent cannot reach the new leader
- **Promise:** P3, V5, W1
- **Repeats (failed/run; controls passed/run):** 2/2 and 2/2; 2/2
- **Cause:** Read; the controls omit the stall. `ControllerProbe.java:122` takes any answer to `DescribeQuorum` as contact, although that answer has the broker's own fetch age. With a lease, `ReplicaEpochCheck` does not run. `PartitionReader.java:90` also accepts the older epoch while the new leader fails

**Fix.** A check renews a broker's lease only if the controller's answer says that this broker had all metadata within the last second (`lastCaughtUpTimestamp`). Otherwise the lease runs out, and
the other replicas must confirm each head. It costs no request. A move of the leader within the lease's last 6 s, and a principal without `Describe` on the cluster, remain under [L24](L24.md).

**Wrong guess.** The first test passed without the fix: a broker learns the controller's advertised address from its first fetch, and so bypassed the test cluster's proxy. That address now has a proxy too.

The lease has since been replaced by [a proof](../kafka-leader-proof.md).
