# Defaults: a model-run review

A model that had not written the code read every warning, caveat and limit in the product and its manual, and the open
items of [the assumptions review](assumptions-review.md). For each it asked whether a user who sets nothing can get a
wrong verdict, lose a finding or leak data. The faults were found by reading; none had been seen in a run.

## Changed

| Caveat | Harm | Default now | Test |
|---|---|---|---|
| OpenSearch: "`gap_timeout` must exceed `refresh_interval`" | With an inferred watermark and a 60 s or disabled refresh, an unrefreshed write became `MISSING` | `UNKNOWN` (`configuration_mismatch`) if several index shards can reorder writes for that long | `AgentTest`, `IndexSettingsTest` |
| OpenSearch: "an alias's filter is not applied" | `CAUGHT_UP`, while searches through the alias omit documents | An alias with a filter or search routing is `UNKNOWN` | `IndexFaultTest` |
| RocksDB: a compaction filter's drop can stay unseen for over 60 s | `CAUGHT_UP` over dropped records | A shard that has waited 40 s for its scan is `UNKNOWN` | `RescanScheduleTest` (the schedule alone) |
| `kafka-log` without `bootstrap_servers`: "raise `max_lag`" | An intact replica was `LAGGING` | The option is required | `KafkaLogFilesTest` |
| "Replace the file by renaming" | A writer that stalled for 0.5 s archived a view's findings | Written in place, a file removes view-shards only after 10 s without a change | `ConfigWatcherTest` |
| PostgreSQL: "the URL also sets TLS" | The driver's `prefer` sends the password and rows to any server, in plain text if it declines TLS | `verify-full` for a host other than loopback | `TlsPolicyTest` (the choice alone) |
| Data directories and exports followed the umask | Any local user could read keys without a token | Created with modes 700 and 600 | `FindingCommandsTest` |
| The hash does not resist someone who knows `hash_seed` | The seed followed from the cluster's name | `init` draws a random one. A file without one still derives it, since all nodes must agree | `InitCommandTest` |

## Already a right answer

These end in `UNKNOWN` with a reason, or in a refusal to start: trimmed logs, a copy behind the history, a slow scrub,
a full disk, unattributed Lucene damage, unsupported RocksDB features, Debezium's TOAST placeholders and truncations,
PostgreSQL settings that fail the checks, more partitions than shards, expired certificates, a damaged Raft snapshot.

These are the definition of a verdict: declared fields only, the latest Lucene commit, one OpenSearch replica per view,
held entries, overwritten skips, a flip in an overwritten record, the source agent's clock for a TTL.

## Not changed

| Limit | Harm | Reason |
|---|---|---|
| A copy without positions or a watermark is far behind the start of the source agent's history, and nearly every write repeats a value that it holds | Lag becomes `MISSING` until the copy catches up | One such write was enough, until the independent check produced it and [the rule was tightened](postgresql-connector.md#an-inferred-watermark-behind-the-snapshot). Distrusting every match would leave a copy that is damaged at the first start `UNKNOWN` for good. A `watermark_source` avoids it |
| PostgreSQL's `watermark_source` defaults to `inferred` | The row above | The connector cannot tell whether a subscription follows the source or another copy; a foreign LSN would be worse |
| `watermark_value` defaults to `last_applied` | With a `next_to_read` cursor, a stalled applier's next entry becomes `MISSING` | The other default hides a skipped last entry. The mistake shows as `watermark_ahead_of_source` when a shard is idle |
| Without `security`, local users can read and operate | Keys are visible on that host | The documented default URL is plain HTTP on loopback. Any other address needs `security`, and `init` writes it |
| A removed monitor's certificate opens the Raft port | It can read findings | It needs the key of a former member; replacing the CA ends it |
| A monotonic clock stops in a suspended machine | After a resume, old evidence looks fresh until the next poll returns or fails | The wall clock would turn every clock step into `UNKNOWN` |
| The leader appends after 300 ms without the witnesses | A finding can be lost in a triple fault | The agents report it again. Waiting would let five copy hosts stop all findings |
| A RocksDB `disableWAL` write that no logged write follows; a flipped Kafka base offset that neither a neighbour nor a timestamp exposes | A wrong verdict | Neither leaves a trace that an agent can read |
| An SST file replaced by a valid one of the same name; over 500 OpenSearch fields, of which one was unmapped at the write | Unseen damage | Not built |
