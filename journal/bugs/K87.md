# K87: a topic that retention has trimmed is `UNKNOWN`

- IDs: K87
- Status: open, a lost first segment is now found, but `kafka-log` has no verdict after real retention
- Test: KafkaPipelineTest.auditsReplicaThatRetentionHasTrimmed, KafkaPipelineTest.findsLostFirstSegmentThatIsTooYoungForRetention

A model-run review found three cases, by reading.

**A source that was trimmed before any agent read it** is not a bug. Its trimmed keys are unknown, and the manual promises `UNKNOWN` unless
the source has `scope: retained`. `TopicVerdictTest.namesScopeForTrimmedTopicAndAuditsWithIt` tests both.

**A replica that lost its first segment** was `UNKNOWN` under every policy with `delete`, although lost segments are promised as `absent`.
The policy alone counted as a possible cause. `LeaderHeads` now looks up whether the leader's offset 0 is too young for retention, and the
records are then missing. That costs one lookup by timestamp per 10 s for each replica that starts above offset 0.

**A replica that retention has really trimmed** stays `UNKNOWN`, so damage in its remaining segments opens no finding. To audit it, a round
needs a first position per copy, below which a key is out of scope, and a rule for findings whose records then expire. Keeping the trimmed
rows in the agent's index is no substitute, because each rescan loses them. Neither was built.
