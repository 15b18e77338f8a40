# L21: Under `retention.bytes`, a Kafka replica that has lost its first segment gets no finding once its broker has restarted; nor under tiered storage before Kafka 3.9

- IDs: L21
- Severity: A
- Status: open, partly fixed
- Test: RetentionLimitTest

Listed by a model-run review of 04327ffc.

- **Trigger:** `kafka-log` under `retention.bytes` or tiered storage loses its first segment
- **What happens:** Only `scope_from_position` rises; no finding
- **Promise:** P2
- **Evidence:** `docs/connectors/kafka.md`

**Fix.** A broker removes a segment for its size only if the other segments still reach `retention.bytes`. So a replica below 90% of the lowest limit that was seen is judged by `retention.ms` alone. Under tiered storage
the local limits apply, and whatever the leader states as uploaded is excused: it is not lost, and a new follower may begin behind it. The checkpoint has two more optional fields.

**Cost.** For each new start of a replica, the sizes of its segment files, and for a tiered one a further `ListOffsets`.

**Compacted topics.** The cleaner may have shrunk the log after a removal, so a small log proves nothing, and neither does one in the last tenth of its limit. But a broker that removes a segment records the new start in
`leader-epoch-checkpoint`. If that record stays below the files for 5 s, only `retention.ms` can excuse the segment, until the replica really reaches its limit. The replica is `UNKNOWN` for those seconds.

**No fix is possible** if the broker has restarted before the agent saw the loss, since it then records the start as after a removal ([L33](L33.md)); nor under tiered storage before Kafka 3.9, which does not state the last uploaded offset.
`UNKNOWN` would last for good in every such topic that retention has trimmed.

[A model-run review](../test-review-verdicts.md) reopened this, for the remainder that its title now states.
