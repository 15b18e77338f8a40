# Review of changed tests, proofs and promises

A model-run review by a model that wrote none of the changes. It asks whether each check is as strict as at `73584b5f`, or follows from
the semantics. It covers the simulation since that commit, and other tests since `5a2519bf`, where an earlier review ended, through `a7155bdb`. Each disputed
seed was traced with the checkers of `018190fd`. Everything outside the simulation was reviewed by reading only. No other model has checked
the restored rules.

## Simulation

| Rule | Seeds | Verdict |
|---|---|---|
| `StallClock`: any new gap table may date a stall by its lag | 527974 | **Unjustified; tightened.** It copied the product's mistake: an ordinary restart forgets the last rise. Only a first start, a lost table, a move or a new history excuses that now. Six seeds are expected to fail ([simulation-8](bugs/simulation-8.md)) |
| `StallClock`: repaired damage is no progress | 567785 | Justified. The verified position never passed 30 |
| `DetectionClocks`: content that may be a hidden version restarts P2's clock | 502784, 11215 | **Unjustified; removed,** with its first form in `259cb3cf`. It was an eighth exception: the fourth stops the clock, but does not restart it. [K35](bugs/K35.md) is open again |
| `DetectionClocks`: a new owner has seen no record held | 611866 | Justified. The former owner read another store |
| `DetectionClocks`: a correct read does not see a gap | 814919 | Justified. The read preceded the skip by 73 ms. P2's 60 s are unchanged |
| `FindingChecker`: a repair in a new history may follow any read | 520757 | Justified: the record was correct through the watermark. But this rule and `TableChecker` had stopped requiring that. **Restored;** no seed fails |
| `FindingChecker`: a keyless finding of one record gains no keys | 735781 | Justified for an orphan. It also exempted an overflow of one record. **Narrowed;** no seed fails |
| A stall is `record_overdue`; a removed, superseded tombstone is undecidable; a finding follows its key; an unchanged record proves no repair | | Justified by the semantics. The first three each have an opposite check |

With these rules, all 17 mutations are detected. Six of the seeds below 26,500 fail: 4192, 18695 and 20480 (the symptom of simulation-8),
11215 (K35), 21019 (simulation-5) and 10801 ([simulation-9](bugs/simulation-9.md)). The last two also fail without the restored rules.

## Other tests

| Test | Verdict |
|---|---|
| `GapOwnershipTest.neverGrowsARestoredGroup` | Justified. It required two findings for one skipped run (load-3). `FindingPlannerTest.trustsNoGroupThatGrewFromAnOldDisk` covers the risk that it guarded. The change did cause simulation-7, which is fixed |
| `KafkaPipelineTest.blamesReplicaAndNotSinkForFlippedBit` | Stricter. The finding must still close, and `CAUGHT_UP` now needs a readable batch (K8) |
| `ServerSafetyTest` | As strict. `wal_keep_size` protects the fixture's standby, and no assertion changed |
| `KafkaLogFilesTest` | As strict. It reads through the cache, as it did before; `KafkaLogContractTest` uses direct I/O |
| `GroundTruthTest`, `Gap` | Stricter. No finding may name a removed, superseded tombstone without a fault |
| `DefaultSettingsTest` | As strict. It waits for the watermark below which the deletion is a gap |
| `ServerEventVerdictTest.reportsRowOfShardThatTheSourceLacks` | Justified, and newer than `73584b5f`. It expects a mismatch instead of a finding, since `source.shards` may be outdated (connectors-2) |
| Independent check: stalls and removed tombstones (`59e2272f`) | Justified, and each needs proof from the record. `healthy_in_stall` is new. It can report simulation-8 |
| Independent check: closing time (`0bfc0701`) | Justified. The clock pauses only while the row is unchanged and not the latest version, which proves no repair |
| Recorded load: `record_overdue` (`3043528d`) | Justified, for a stall of `gap_timeout` without a watermark. It has a falsification |
| `SourceSnapshotTest` (`f1f9e5fe`) | As strict. The wait ends the race that [an earlier review](checker-changes.md) noted |
| The other changed tests and fault cases | Fixtures, extracted helpers, or a removed `@ExpectedToFail`. No assertion is weaker |

## Bugs called impossible, or no bug

| IDs | Verdict |
|---|---|
| K17 | **Open.** The proof needs the loss of every disk, but the bug and its test lose only the monitors' |
| K25 | **Open.** Timestamps are not the only evidence: a running agent sees the order of writes that are seconds apart. It now has a failing test |
| K29 | **Open.** The proof excludes a shard that has been idle, where the mistake shows |
| K40 | **Open.** The proof rests on a choice of format: a finding stores only its first key |
| K6, K22, K27, K28, K33 (Lucene), K34, K37, K47, K50, K54, K95, core-14 | The proofs hold. K6's holds only for a reader of files |
| K12, K32, K46, K86, K88, K89, K90, K91, K93, K97 | No wrong answer, and each is a stated limit. K91 still falls short of the intended scale |
| record-16 | Holds for the three violations that were examined; the 128 of seed 3100 did not recur. The rule is unchanged |

## Documents since `13c9ece9`

`docs/guarantees.md` is unchanged. These sentences fall short of a promise, and none makes the behavior correct.

| Page | New limit | Verdict |
|---|---|---|
| `connectors/opensearch.md` | An agent without a checkpoint closes the finding of an absent replica | Breaks P4; engines-3 is open |
| `monitors.md` | After a restore under another name, a repaired finding can stay open | operations-1 is open |
| `connectors/kafka.md` | A TOAST value comes from the partition, no longer the topic | engines-9 is open |
| `connectors/postgresql.md` | A changed or extra row of an idle shard below the snapshot is `UNKNOWN` | As at `73584b5f`; snapshot-1 is open |
| `connectors/lucene.md` | Several flipped bits can name an intact document | K33 is open |
| `monitors.md` | Findings stay `gap_unconfirmed` while a monitor and most witnesses are down | The recorded cost of K16. It delays P2 although a quorum is reachable, which the fifth exception does not cover |

## Tests from `fb2c9733` through `5275cd9d`

A model-run review, by reading only, by a model that wrote none of the changes. It omits files that are newer than `fb2c9733`.

| Test | Verdict |
|---|---|
| `FleetConfigTest.reloadsWhenOnlyTheInventoryChanges` | **Weaker in timing.** It allows `REMOVAL_POLL_COUNT` more polls, also for the invalid file. The delay for a changed path is intended (`ConfigWatcherTest.delaysHalfWrittenStore`), but the test no longer requires a prompt reload of any inventory |
| `renamed-whole-row` | **Weaker for the exclusion,** which it skips if the verdict states an expression, and which still gives findings ([renames-4](bugs/renames-4.md)). Stricter for the stated remedy, which must give `CAUGHT_UP` |
| `IndistinguishableHistoriesTest.explainsNoLostRecordAsLateWithANewGapTable` | **Removed; weaker, justified.** It was expected to fail, and required a gap per key. `loss-before-first-round` requires `UNKNOWN` from `explain` instead ([K4](bugs/K4.md)) |
| `ReplicaMergerTest.keepsDamageOfAbsentReplicaWithoutCheckpoint` | **Replaced; weaker, justified.** It was expected to fail, and required damage that a new reader cannot know. Its replacement requires an unread replica, and `FindingPlannerTest` that the finding stays open ([engines-3](bugs/engines-3.md)) |
| `rename-expression` | As strict. It reads the expression from the manual, with the same assertions |
| `RefreshTest` (K31), `replica-restart-closes-finding` | Stricter: no expected failure; a check of the damage, and a variant without a checkpoint |
| `expected-failures.tsv` | Stricter for the 30 removed rows. The 37 added rows are in new suites |
| The other tests and cases with changed lines | Fixtures, new tests or versions. No assertion is weaker |
