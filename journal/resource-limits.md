# Limits of resources

`docs/guarantees.md` lists each limit that changes a verdict or a finding. It was compiled by a model from the constants of the product.
The other constants only divide work into steps, or shorten a message. These tests pass the limits:

| Limit | Test |
|---|---|
| Tracked keys | `GapFloodTest.coversLossBeyondKeyLimitWithRangeUntilRepair` and `ConcurrentFloodTest`, with less memory than the default |
| Open and closed findings | `FindingLimitTest`, `ClosedFindingLimitTest` |
| Listed keys | `FindingPlannerTest.listsKeysUpToOneLimitForAllViewShardsAndAgainOnceThereIsRoom` |
| The monitors' backup | `LargeBackupTest` |
| Deleted keys | `RetainedScopeTest.narrowsTheScopeWhenItForgetsDeletedKeys` |
| The history | `HistoryTrimmerTest`, `FullDiskTest` |
| A row | `OversizedRowTest` of both connectors |
| A document | `JsonDocumentTest.enforcesLimits`, `DocumentProjectorTest.rejectsDocumentWithMoreValuesThanItsLimit` |
| A filter or an expression | `DocumentProjectorTest.rejectsDocumentWhoseFilterExceedsAMillionIterations` |
| A joined view | `JoinConfigTest.refusesMoreThan32Tables`, `LargeRecordTest`, `CellEvaluatorTest.leavesUnknownContentUndecidableBeyondTheLimitOfCombinations` |
| Rows of a record | `RowCountLimitTest` |
| A deferrable key | `DeferredKeyLimitTest` |
| Retained WAL | The fault case `pause-ignores-wal-limit` |
| The monitors' disks | `SlowDiskTest.answersWhileEveryDiskIsStalledUntilTheCommitIsOverdue` |

No test passes these limits of single connectors: 6,000,000 keys with a TOAST placeholder in a column of a partition, 1,000 routed tables in a partition,
100 references of a schema, the temporary files of open transactions, a Kafka batch of 128 MiB, a RocksDB block of 32 MiB, and 100,000 rows of a watermark's query.

## The limit of a row

| Option | Outcome |
|---|---|
| A share of the heap | Rejected: two source agents would hold different states |
| Compare a digest of a large value | Rejected: only a copy of the same connector could match it |
| Reject the whole row | Rejected: a view of a table's titles would be `UNKNOWN` because of an attachment |
| **A marker in place of the largest values, which a projection cannot read** | Kept. Every path that delivers a document needs no change |

A copy's value can be longer than the source's by its type alone, so a copy states such a row as inconclusive.
With the marker alone, `one-large-row` still failed: no agent ran out of memory, but each scrub made the server send 800 MiB twice, on the thread that reads the heads.
A query now selects a short text in place of such a value.

The drivers still hold one whole message of a feed, and a table without a key needs its values for the rows' names.

### Time and memory by the width of a row

Model-run once each, on three shared cores: a PostgreSQL subscriber, two source agents and a copy agent. The rows are first read by the snapshot, and as many again then follow in one transaction.
Each figure is that of the agent with the highest. The heap is the largest size after a collection, which includes old garbage. Every run ended `CAUGHT_UP`.

| Rows | Heap limit | CPU seconds until the first verdict | The transaction: seconds, CPU seconds | Heap, MiB | Resident, MiB |
|---|---|---|---|---|---|
| 400 of 10 KiB | 384 MiB | 4.1 | 1.1, 0.5 | 24 | 239 |
| 400 of 100 KiB | 384 MiB | 4.3 | 2.0, 0.8 | 61 | 317 |
| 400 of 1,000 KiB | 384 MiB | 7.1 | 17.7, 4.9 | 272 | 520 |
| One of 12 MiB | 2 GiB | 5.7 | 2.2, 0.5 | 105 | 314 |
| One of 120 MiB | 2 GiB | 6.3 | 4.9, 1.6 | 911 | 1,166 |

Neither time nor memory grows faster than the width.
