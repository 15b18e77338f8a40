# Review of the changed tests, promises and bug statuses

A model-run review of 18d487a9..3d0958bf, and of three edits in 14412b37, by a model that wrote none of them. It only read; it ran no test.

## Rejected

### Checkers and promises

| Change | Why | Remedy |
|---|---|---|
| `HiddenVersionTest.neverConfirmsARarelyWrittenKeyWhoseWorkerTrailsBehindTheHistory` cuts the history with a full pool, in place of `trimHistory`; [L30](bugs/L30.md) is called fixed | **Weaker without cause: the former test was right.** The fix needs `HistoryRetention.cutPosition`, which only `reserveEntry` sets, when the pool is full. A real agent first cuts at 90% of `history_max_size`, every 2 s, by `HistoryTrimmer.forceTrim`. That calls `trimHistory`, as the former test did, and leaves `isCutAbove` false. So by reading, the false finding remains on the usual path. The simulation has no forced trim either | Set `cutPosition` in a forced trim, and run the former workload (an interval of 25) through that path. Until then, restore the former test as an expected failure, and reopen L30 |
| The independent check's `_may_be_stalled` (9d3cbb6d), recorded as narrowed | **Weaker without cause.** `is_unchanged` now uses `get_verified_position(0, observation_start)`, the maximum over all earlier polls. A poll in which every key is correct stores `math.inf`. So once a copy has caught up, the condition always holds, and `record_overdue` is accepted for the oldest pending key of a copy that is 45 s behind and advancing. Both former conditions refused that | Limit each poll's position to the source's head at that poll before taking the maximum, or use `get_verified_position(observation_start, observation_start)`. Add that falsification to `plant.py`, and run the check: none of its three changed rules has been run |
| `HiddenProgress.isUndecidableIn`, the allowance for L30 | **Wider than stated.** The journal says that the verdict must list the key. The code accepts any undecidable group with `recordCount() > 1`, whichever keys it has. The allowance itself is justified, see below | Require that the key is undecidable in the gap table, or that its position lies within the group's range. Correct [L30](bugs/L30.md) and [the record](checker-changes.md) otherwise |
| P1: "The verified position of a table without a key never passes a write above its stored watermark", and `KeylessChecker`'s "exception 6" | **They contradict each other.** The checker accepts a verified position at or above a snapshot that the watermark has not reached, which [18 of 1,000 seeds need](test-review-keyless.md). Above the snapshot, that is new. Exception 6 is for a copy without a watermark, and every simulated keyless copy has one | Keep the verified position at such a watermark, and remove the allowance. Until then, list it as an open bug with one of those seeds, and state the limit in P1 |

### Bugs that are not fixed or closed

Each needs the status `open` or `open, partly fixed`, so that the README lists it. A documented limit is no fix.

| Bug | Status given | Why |
|---|---|---|
| [L2](bugs/L2.md) (A) | not a bug | Two subjects of about 55 finds were tried, and one gave a false `CAUGHT_UP` (record-r10-7). [The list](lost-fixes.md) still presumes the finds open, and has a third of severity A, `partitions-6`, which L2 no longer mentions. The two named cases are not in `quick.txt` |
| [L21](bugs/L21.md) (A) | fixed | The tests assert the fixed part. After a broker's restart, and under tiered storage before Kafka 3.9, the lost segment still gives a healthy verdict. L33 does not cover that, since its answer is `UNKNOWN` |
| [field-r7-12](bugs/field-r7-12.md) (B) | fixed | No code changed since "probably fixed", and its input was not run. Its own entry has two more values that differ in form in an intact MySQL copy: a large double in `JSON`, and a padded `char(n)` |
| [unlogged-insert-1](bugs/unlogged-insert-1.md) (B) | fixed | The false finding remains from the 33rd key on, after a scan of 15 s, and in joined and keyless views |
| [L3](bugs/L3.md) (B) | fixed | Its tests assert heads, and none the finding. The cause is a guess, and that cause is itself only partly fixed (L24). "Open, probably fixed" is what is shown |
| [rows-r9-1](bugs/rows-r9-1.md) (C) | fixed | Its entry has a workload that still misses P2's 60 s |
| [L37](bugs/L37.md) (D) | fixed | The test covers a healthy cluster. While a replica is silent, as in the zone loss that showed the bug, the rate still grows with the agents above 100; so does that of `topics` |

### Open bugs without a test that is expected to fail

L25, record-r10-1, record-r10-9, field-r7-10, remainder-r8-4 and operator-r8-3 name only passing tests, and give no reason for that. L24 gives timing as its reason, but `TestCluster.stallMetadata` can
hold both replicas of a partition while it is reassigned. Remedy: a test for each remainder. For record-r10-9, the unit test that got no finding in 58 rounds is one.

## Accepted

### Weaker, with cause

| Change | Cause |
|---|---|
| `HiddenProgress`, apart from the above, and the guarantees' row on the history | A trailing key and a damaged one give the same reads behind a cut history. The clock stops only with a short history, for a bounded time after a change, and never under a healthy verdict. A stuck key that rests still needs its finding |
| Exception 4: damage to a late key restarts its `gap_timeout` | It states [truth-r4-6](bugs/truth-r4-6.md), whose two truths hold. The checker still fails that seed. That entry's "not among the seven exceptions" is now outdated |
| `ControllerLeaseTest` is deleted, and `TestCluster` has no 2 s session | The lease is gone. `LeaderProofTest` and `MetadataProgressTest` cover its successor. `outlastsFailoverOfController` has no counterpart; that loss of availability is [a recorded cost](kafka-leader-proof.md). The case `lapsed-lease`, which showed record-r8-9, should be run again |
| The simulated keyless table states no key columns | A real one states none |
| `PacedReadTest` converts a column in place of `VACUUM FULL` | The assertions are the same, and `RewriteTest` covers both statements |
| P5 "is not shown for a RocksDB writer with `sync`" (14412b37) | The measurements say so, and K69 stays in the known issues |
| Rounds in progress may hold an eighth more keys; a key has 192 bytes | Costs of fixes. Rounds had no bound before. The same row's 400 bytes were measured as about 490 |
| `docs/watermarks.md`: the search delays a finding by up to half of `gap_timeout` | That stays within 60 s |

### As strict or stricter

| Change | Note |
|---|---|
| `JoinChecker`, `OpeningChecker`, the other rules of `KeylessChecker`, `_may_be_finding`, `--starved` | Allowances are removed or narrowed |
| The testbed's `CopyReplay` and `Availability`; the deleted test of `GroundTruthTest` | That test asserted the allowance of unreadable-r9-1. A pause still counts as a certain outage, and gets no start-up time |
| `Oracle` | It now expects a lower verified position for a stored position of another history. The former one shared the product's bug |
| `StalledMetadataTest` | The former stall of 7 s stays, beside two of 1 s |
| `FetchSessionTest`, `ReplicaEpochCheckTest`, `UnresponsiveBrokerTest` | They follow the new interfaces. The offline replica is in `LeaderProofTest` |
| `AmbiguousSinkTest`, `RetentionLimitTest`, `KafkaLogFilesTest`, `LogFixture` | The sink's helper stops at more verdicts, but its passing tests now also assert the reason |
| `SourceContinuityTest`'s expected failure became `UnreadKeyTest` | It waits for a verified position past the row, in place of a minute, and has a control |
| `ScrubCoverageTest`'s expected failure uses a user's function | `IndexLookupTest` passes for the former index |
| `IncidentMergerTest` | The expiry after 30 days is removed; the bound on size keeps its test |
| `GapConfirmationTest` (also 14412b37), `FullTableLossTest`, `MovedKeyTest`, `UnloggedChangeCheckTest`, `RestartedCopyAgentTest`, the simulation's seeds | Expected failures became tests with the same workloads. The draws of the earlier seeds keep their order |
| `WriterLatency` (14412b37), `LatencyReportTest`, `LatencyExperimentIT` | More controls and conditions |
| The source contract, `PostgresRepairTest`, `MysqlScanTest`, the other fixtures | More inputs, or a new argument |
| Fault cases | None left `quick.txt`. The fixed `uuid` moved into `avro-fixed-uuid`, which is expected to fail. The other new expected failures belong to new bugs |
| The guarantees on busy counts and on clocks | Narrower limits |

### Claims of impossibility

| Bug | Decision |
|---|---|
| L25 | The two truths hold for a count whose offset varies within its pending rows, and `BusyCountTest` asserts the fixed part. They rule out a finding. They do not rule out `UNKNOWN`: the healthy status is a choice, so the bug must stay open. No test has a count that is too low in only some reads under `contiguous`, which no intact applier gives |
| L5, K50, gap-r6-1 from 15 s on, snapshot-1 | Each shows two truths, and has an expected failure. L5's test runs both |
| L33, slots-6 | Each shows two truths, by reasoning only, and the answer is `UNKNOWN`. That of slots-6 needs every row to be updated; its entry says that the other case was not built |
| L36 | A measured cost, not a proof. It is rightly open |

### Other fixed bugs

The tests that the changed entries name exist. Those that were read assert their bug's behaviour. field-r7-11, -13 and -14 have new fixes with tests, but their original inputs were not run.
overload-r10-4, record-r10-6, remainder-r8-15 and L4 each state a remainder or a loss of detection inside a fixed entry, which the README therefore omits.

## Not checked

- The product's code, except `CountOffsets` and the trimming of the history; and whether a test fails without its fix.
- The bodies of `AbortIndexTest`, `OverrideBudgetTest`, `UnreadKeysTest`, `ForeignElementTest`, `SharedShardTest`, `CheckBackoffTest`, `HotKeyTest`, `ColumnComparisonTest`, and of most new fault cases.

## Afterwards

The eight bugs are open again, and the keyless allowance is listed as [rows-r10-3](bugs/rows-r10-3.md). `_may_be_stalled` has the second remedy, and the independent check has not run with it.
`HiddenProgress`, L30's former test and the missing expected failures are still to do.
