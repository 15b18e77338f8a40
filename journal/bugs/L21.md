# L21: A Kafka replica that loses its first segment gets no finding if its topic is both compacted and limited by `retention.bytes`

- IDs: L21
- Severity: A
- Status: open, partly fixed
- Test: RetentionLimitTest; expected to fail: RetentionLimitTest.findsLostSegmentOfCompactedLogBelowItsSizeLimit

Listed by a model-run review of 04327ffc.

- **Trigger:** `kafka-log` under `retention.bytes` or tiered storage loses its first segment
- **What happens:** Only `scope_from_position` rises; no finding
- **Promise:** P2
- **Evidence:** `docs/connectors/kafka.md`

**Fix.** A broker removes a segment for its size only if the other segments still reach `retention.bytes`. So a replica below 90% of the lowest limit that was seen is judged by `retention.ms` alone. Under tiered storage
the local limits apply, and whatever the leader states as uploaded is excused: it is not lost, and a new follower may begin behind it. The checkpoint has two more optional fields.

**Cost.** For each new start of a replica, the sizes of its segment files, and for a tiered one a further `ListOffsets`.

**What remains.** In a topic that is compacted too, the cleaner may have shrunk the log after a removal, so a small log proves nothing. Brokers before 3.9 do not state the last uploaded offset.
A replica at its size limit that loses a segment early is judged once the remainder is below 90% of the limit, and otherwise looks like retention.
