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
| On a compacted topic, the watermark passes a key's removed tombstone and its removed successor between two rounds | Excuses the deleted record that the copy still serves, until the watermark reaches a retained version | [Compaction](compaction-excuse.md) |
| A rolling upgrade from `6105ff6` | Audits stop between versions, and the history and inferred watermarks start again | [Upgrade](upgrade.md) |
| A flipped base offset hides a batch of a compacted topic, and neither a follower nor a timestamp exposes it | Takes it for compaction, and blames the copies that hold its records | [Reading Kafka](kafka-reader.md#what-stays-hidden) |
| A key moved to an added Kafka partition and was deleted there, and no running agent or checkpoint knows that tombstone | Reports the old partition's version as `absent` | [Shared copies](shared-copies.md) |
| 27 of the first 100,000 simulation seeds. In those analyzed, wrong content changes behind a hole (6187), or a copy without a watermark loses a record and its agent a disk (6596) | Misses P2's deadline | [Simulation](simulation.md) |
| Simulation seed 16518, a copy without a watermark | Says `LAGGING` despite a lasting gap; not analyzed | `scripts/simulate.sh --trace 16518` |
| After a Kafka topic grows, a key's tombstone goes to another partition, and the applier of a copy without a shard option skips it | Stays `CAUGHT_UP`: neither partition sees a difference. Found by reading; the source would have to report deletes of absent keys | `RecordPlacer.readChanges` |
| `watermark: inferred` under heavy reordering | The inference runs ahead in 25 of 120 hard model runs, and gives a false finding in 5 | [Inference](watermark-inference.md) |
| `ledgerfield-failures.yaml` with saturated brokers | 20 verdicts had a wrong lag; the two that were read are of a broker's replica that was `LAGGING` by 10 s while in sync. Not analyzed | [Peak load](peak-load.md#with-renewals-and-a-following-standby) |
| `floods.yaml` on one core | Lists repaired findings too long, and understates the lag of `MISSING` view-shards by seconds. Not analyzed | The same |
| A RocksDB writer stops using its WAL, and reorders writes across that moment | Takes a stored position as proof of the earlier ones | [Reports on indexes](public-reports-indexes.md) |

The two reviews list further cases, and the refusals that remain.
