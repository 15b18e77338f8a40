# L28: A sink that keeps rows marked `__deleted` is `MISSING` unless `soft_deletes` is set

- IDs: L28
- Severity: B
- Status: fixed
- Test: AmbiguousSinkTest, TopicVerdictTest.expectsRemovalOfRowThatFlattenedEventMarksAsDeleted

Listed by a model-run review of 04327ffc.

- **Trigger:** A sink keeps rows marked `__deleted`, `soft_deletes` is unset, and the view cannot tell a marked row from the old one
- **What happens:** The intact sink is `MISSING`
- **Promise:** P2
- **Evidence:** `docs/connectors/kafka.md`

**Two truths.** The view omits `__deleted`. In one, the sink is meant to keep marked rows. In the other it is meant to remove them, and has missed this one. The topic, the compared fields and the watermark are equal.

**Fix.** Such a row is now undecidable, as it already was in a view that compares `__deleted`. It is a finding if a fact decides: the sink was verified without that row or without an earlier marked one, a tombstone follows, or `soft_deletes` is `false`.
The earlier marker is searched in the 4,096 offsets before. I had wrongly thought that this would hide a sink that applies no delete: it is named, with both remedies.

**Cost.** A sink that must remove marked rows, and misses one with no other in that range, is `UNKNOWN` instead of `MISSING` until the option is set. Up to four missed deletes in 3 s are read from the topic before their findings open.
