# remainder-r8-15: A second writable MySQL host that `source_url` does not list stays unseen, so a copy that follows it is `MISSING`

- IDs: remainder-r8-15
- Severity: B
- Status: fixed
- Test: GtidWatermarkTest.refusesReplicaOfUnlistedWriter

Known by reading; it remains of [mysql-r7-8](mysql-r7-8.md).

**Fix.** The copy's own `SHOW REPLICA STATUS` names its upstream. If a connected channel has delivered transactions that the source lacks, the view is `UNKNOWN` (`configuration_mismatch`) with that address (`UpstreamCheck`).
The agent does not connect to it. The transactions stay damage if a channel leads to the source, to a listed host or to one of the source's `SHOW REPLICAS`, or if the copy has received more of the source's transactions since.

**Cost.** While a copy has transactions that the source lacks, one more query on it every 2 s.

**Limits.** A sink with `stored_gtid_set` shows no upstream, so a second writer's transactions look like those that a failover has lost. Errant writes two levels below the source are `UNKNOWN` until the source's next write arrives.
