# Open faults

Answers that are known to be wrong or late, and that no exception of `docs/guarantees.md` covers. Remove a row with its fix.

| Case | What catchup does | Record |
|---|---|---|
| A copy without a claim loses a row after the copy agent and all monitors lost their disks, and before the next audit | Says `record_overdue`, and opens no finding. A row that never arrived looks the same | [Independent check](independent-check.md#the-causes) |
| A source agent starts without a disk while its peer is paused, on a compacted log | Waits for the peer, so both miss entries; keys of a lagging copy are `record_overdue` for some seconds | [Seed 1014](independent-check.md#results-with-proven-exceptions) |
| A copy without a claim replays a version that is older than the history | Opens a `corrupt` finding, although the record is only old. Damage looks the same | [Independent check](independent-check.md#the-causes) |
| A range finding whose gap table is lost, as in an upgrade from `6105ff6`, is repaired | Lists it until every earlier incorrect key is repaired or in a finding | [Upgrade](upgrade.md) |
| The first rounds after an upgrade from `6105ff6`, in a copy without a stored watermark | Says `LAGGING` for about 1 s while an old gap is unlisted; `explain` calls a lost record late for up to 18 s | [Upgrade](upgrade.md), seed 205 |
| `bit-flips.yaml` on four cores | Once listed a finding of `replica-a` 14 s after its repair; the cause is unknown | `finding_not_closed` in one of eight runs, whose record was not kept |
| A lagging applier never receives a tombstone, because compaction removed it after a later insert | Opens an `unexpected` finding if the watermark stays between the two for `gap_timeout`, although only lag caused it | [Compaction](compaction-excuse.md) |
| A rolling upgrade from `6105ff6` | Audits stop between versions, and the history and inferred watermarks start again | [Upgrade](upgrade.md) |
| Simulation seeds 6187, 10571, 11215 and 18018: wrong content changes while the history has a hole | Starts the gap's age again | [Simulation](simulation.md) |
| Simulation seeds 6596 and 7616, of the first 20,000: a copy without a watermark loses a record, and its agent a disk | Misses P2's deadline | [Simulation](simulation.md) |
| A flipped base offset hides a batch of a compacted topic, and neither a follower nor a timestamp exposes it | Takes it for compaction, and blames the copies that hold its records | [Reading Kafka](kafka-reader.md#what-stays-hidden) |
| A key moved to an added Kafka partition and was deleted there, and no running agent or checkpoint knows that tombstone | Reports the old partition's version as `absent` | [Shared copies](shared-copies.md) |

The two reviews list further cases, and the refusals that remain.
