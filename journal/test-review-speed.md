# Review of the tests that the work on speed changed

A model-run review by reading, by a model that wrote none of these changes. No test was run. It covers each existing test, checker, benchmark method and promise
that lost a line from `cd824ea6` to **`76f5ba56`**, the older commits `a90851e9` and `7a34c777`, and the extended latency testbed, which `6edcf2f1` withdrew.

## Rejected

| Change | Verdict | Reason |
|---|---|---|
| `CopyReplay.findFlippedRecordEnd` (`3705cb71`) | Weaker, and the old rule was not wrong | It lets a finding for an unreadable RocksDB record close, or never open, once the source has committed a delete of the key. A read of that key fails until the copy applies the delete, however far it lags. The connector's page calls such a record `absent`, but a removed record gives the right answer, and the agent can tell the two apart. So the failure of `bit-flips.yaml` is an open bug against P2 and P4. Remedy: list it, add a test that is expected to fail, and restore the rule with the fix |
| `WriterLatency` | Weaker | Its new control, the time between scrubs, has the agent running. Three interleaved windows with the agent stopped became one at the end. So it separates the scrub's cost, but no longer measures P5. Remedy: add a stopped window before the run, and judge P5 by "agent running" against both |
| P5's exception for a RocksDB writer with `sync` | Narrowed without evidence | It now applies only to a large store's long reads. In all three [runs](copy-write-latency.md#the-product), p99 was higher with the agent than without, by 27%, 137% and 25%, and the cause is open. Remedy: say that P5 is not shown for such a writer at any size |

## Accepted, with what they no longer show

| Change | Verdict | Reason |
|---|---|---|
| `UncountedGaps`, `FindingRules` ([scale-r7-6](bugs/scale-r7-6.md)) | The old rule was wrong | It meets both conditions of the [earlier review](test-review-0.5.md): it excuses no more gaps than the surplus, and P2 applies to them. The recorded keys show no loss. The blind spot is a little wider than the bug's file says: keys that another range counts in the same span also count as surplus |
| `GapTracker.addPossibleGap` | The old rule was wrong | An auditor cannot know of an uncommitted entry. The allowance needs an injected skip, ends at the undoing entry's latest commit time, and is tested on both sides. Of the three `false_finding` that prompted it, one was examined, by inference |
| `RecordingClients`, `MonitorConnections` | The old rule was wrong | It recorded a failure for a query that it had not sent. Each query is still recorded, without a retry, and fails 5 s after it was due. A stall of under 5 s at a high query rate no longer shows as failures, and no promise limits that. A monitor that stalls inside a body can delay its next poll by up to 5 s more |
| `KafkaLogFilesTest` ([K33](bugs/K33.md)) | Less precise, and documented | No reader could pass both old tests without another replica, and no consumer can read any record of the batch. The new test requires the damaged record, which was omitted. With another replica, one case checks exact naming, not each bit |
| `BacklogPacerTest`: 20 s, not 10 | It follows the product's new pace | A PostgreSQL catch-up may now take twice as long as the outage, not half. By reading, detection can then exceed 60 s after both source agents were down for over 30 s; before, that took 120 s. Neither P2's exceptions nor the known issues say so |
| `subscriber_latency.py` | A sound comparison, but no test of 5% | It has no positive control and no interval, and its controls were 17.5% and 4.7%. An effect through the primary reaches both subscribers, and cancels. Its figures are not comparable with the old method's |
| P5's exception for a subscriber | Wider | A longer `scrub_period` no longer removes it. That is a disclosure and no fix, so K69 stays open |
| New limits in `docs/guarantees.md` | Narrower, and stated | A row above 128 MiB, or a document with over 8,388,608 values, is undecidable, even with enough heap. That gives no false verdict |
| `PromiseChecker`: an outage while every usable source agent is slow | No older seed is affected | Only the new fault triggers it. The guarantees have no such exception, and `slow-agents.yaml` always fails on freshness, so that case belongs in the known issues |
| `7a34c777`, `MysqlScanTest` | Justified only with its later addition | `ANALYZE TABLE` removed the trigger of a real bug. [remainder-r8-18](bugs/remainder-r8-18.md) is open, and now has a test with the same limit that is expected to fail |
| The extended latency testbed (`6f135ea3`, withdrawn) | Stricter | `P99Change`, both controls and the 5% are unchanged, and the catch-up now counts. Only its first 2 s are measured. The condition "a finding" always holds, since the run waits for one before the load; it should require lookups in a database's steady windows. The tree at `76f5ba56` has the old testbed, which cannot repeat those runs |

## As strict, or stricter

| Change | Verdict | Reason |
|---|---|---|
| `pause` with `cpu_fraction` | Excuses nothing | It logs no outage, and the checker does not read it |
| `detection_seconds_without_outage` | An added figure | No rule uses it |
| `GapMatcher`, `ReplyParser`, `RecordingWriter` | As strict | The prefilter keeps each gap that shares a position, and an incomplete reply is refused |
| `VerdictChecker.checkLag`; P1 for equal rows; the limit of tracked keys | Stricter | They add a lower bound on the lag, an exact position, and an immediate finding |
| `RecoveryRuleTest` | The removed test was wrong | It was expected to fail, and [two histories give the same disks](bugs/K54.md). `TotalLossTest` requires the findings and notes of both logs |
| `KafkaPipelineTest` | The old fixture was wrong | A limit of 1,000,000 bytes could not explain the missing segment. The assertions are the same |
| `a90851e9`, `ExplainTest` | As strict | It adds a precondition. The cause of the failure was not shown |
| `FileScanTest`, `SharedStateTest`, `FanOutAgeTest`, `LinkedRowTest` | As strict | Each old case remains with its assertions, and the listing still spans three slices |
| Fault cases | Stricter | No line of a case changed, and `expected-failures.tsv` only lost entries |
| The other listed files | As strict | They gain tests, or follow a signature |

## Not reached

The product's code; most bodies of new tests, among them `KeylessChecker`, which was loosened while it was written; whether each new test fails without its fix; and the status of each bug.

## What followed

The first is the open bug [unreadable-r9-1](bugs/unreadable-r9-1.md), with a test that is expected to fail. `WriterLatency` has a stopped window before and after, and the guarantees have the sentence on `sync`.
The slower catch-up is [backlog-r9-1](bugs/backlog-r9-1.md), and the overload of all source agents [overload-r9-1](bugs/overload-r9-1.md).
