# L24: After a reassignment that a Kafka partition's leader and all its former replicas have missed, the old head counts as current until the agent asks another broker

- IDs: L24
- Severity: A
- Status: open, partly fixed
- Test: StalledMetadataTest.statesNoHeadOfFormerLeader, LeaderProofTest, MetadataProgressTest; no expected failure, since the rest depends on timing

Listed by a model-run review of 04327ffc.

**Cause.** A head counted under a lease of up to 6 s (P3). A deposed leader's head was believed if the controllers had a shorter session than the brokers, if a reassignment came within the lease after its metadata had stalled,
if it applied an election late, or if the principal lacked `Describe` on the cluster.

**Fix.** The lease is gone. Each head is [dated by a proof](../kafka-leader-proof.md) from the other replicas, or from the controller. That entry has the cost. The test failed first, with a reachable and with a stopped successor.

**What remains.** All replicas that the reader knows miss the election together, which looks like an outage of the controllers. And without `Describe` on the cluster, a leader that lags steadily while its successor is unreachable.
