# assumptions-5: the controller lease outlasts a short broker session

- IDs: assumptions-5
- Severity: A
- Status: fixed
- Test: StalledMetadataTest.statesNoHeadOfFormerLeader, UnresponsiveBrokerTest.leavesLeaderThatHasLostController

A model-run review found it, by reading. **Cause.** The lease was always 6 s, which needs a `broker.session.timeout.ms` near its default.

**Fix.** The probe reads that value and `broker.heartbeat.interval.ms` from the broker, and takes 6/7 of their difference, at most 6 s.
It checks the contact six times in a lease. An option for the duration was rejected, because its default would stay unsafe.

**Limit.** The controllers' value counts, and a client can read only the broker's, with `DescribeConfigs` on the cluster. The manual says so.

The test of a deposed leader raced two timers of 6 s, and slept 2 s to separate them. Its broker now states a session of 2 s, so it does not sleep.

The lease has since been replaced by [a proof](../kafka-leader-proof.md).
