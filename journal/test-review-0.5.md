# Review of the tests that 0.5 changed

A model-run review by reading, by a model that wrote none of these changes. No test was run. It covers each existing test, checker, scenario and promise
that lost a line from `04327ffc` to **`e4ed2de1`**, and the changed lines of the fault cases that `840d066e` adopted.

## Weaker

| Change | What it no longer catches |
|---|---|
| `FindingRules.mayBeUncounted` ([scale-r7-6](bugs/scale-r7-6.md)) | The old rule was wrong: it required a key to stay listed that a range had only spanned. The new one is wider than that needs. One surplus gap exempts every interior gap younger than `gap_timeout` from `finding_forgotten`, and each still counts as detected for `gap_not_reported`. So a gap that such a range spanned, and that is never listed again, breaks neither rule. Remedy: exempt no more gaps than the surplus, and require a listing within P2's 60 s. The two runs that failed were not repeated |
| `lag_overstated` in the independent check | Its bound now starts at the watermark of 2 s earlier, or the position of one round earlier, even without a repeated version. It misses a lag that is overstated by up to the watermark's delay. The testbed's `Timeline` allows this only for an undone entry |
| `repair-unaudited-generated-column` (`bca78ec2`, whose message omits it) | The audit now refuses that table, so the case needs no finding, and passes without a write by `repair`. `PostgresRepairTest.writesGeneratedColumnThatTheAuditsPublicationOmits` covers the write. No bug file names the case any more |
| The RocksDB fixture `TestStore` | It ignores unknown options, so a misspelled setting no longer fails a test |
| P3 in `docs/guarantees.md` | It loses one caveat (K52) and gains one: a slow agent clock understates the lag. That is open as [remainder-r8-4](bugs/remainder-r8-4.md) |

## Justified, because the old test was wrong

- `AuditRoundPropertyTest`, `KeyInspectionPropertyTest`, `Oracle`, `CopyReplay` and `Timeline` demanded or accepted the position that [scale-r7-1](bugs/scale-r7-1.md) showed to be too high.
  The upper bound is stricter. An equality became an interval, without a lower bound in a session's first round. `Oracle.findLimit` restates the product's rule, so the independent evidence is `ProgressChecker`.
- `RebuildTest` supplies a group's details in two reports, since a finding without them was [operator-r7-2](bugs/operator-r7-2.md). The assertions are the same.
- `mysql-many-small-tables` has a replica, since one server as both sides is now refused. Its assertion is the same, and it is still an expected failure.

## As strict, or stricter

- Stricter: `fenced-primary`, `repair-subscriber-under-writes`, `JoinOracle`, `DurableSlotTest`, `WebUiSignInTest`, `AnnotationTest`, and `SourceShardCodecTest` (K52 must pass).
- Each assertion that left `PostgresRepairTest` is in `RepairRaceTest` or `RepairTestBase`, compared line by line.
- The other files only gain tests or fixture options, or follow a signature or the version.

## L11: the load's rate

**The old check was wrong, and the replacement (`3cf5d46c`) is as strict about the load.** No write can be acknowledged while the only broker is down, so the old check also
limited that broker's restart to 20 s, which no promise states. The 5 s, the rate, the schedule and the seed are unchanged. The period moves only if the broker is down at the
end of the load, and a restart before that end is judged as before. `80fd29ed` was weaker: it gave 30 s even after a quick restart.

The restart's only limit is now the testbed's start timeout of 5 minutes, and the cause of the one slow restart is unknown. `GracePeriodTest` covers the arithmetic, but not the wiring in `Testbed`.

## Checks loosened since `499bfd9b`

| Check | Now |
|---|---|
| The join oracle accepts a count of 0 | The old assertion was wrong: the design's model and the simulation already treated it as an absent cell, and it passes only while the join can omit the record. No new run of `plant.py` was seen |
| `DurableSlotTest.waitUntilSlotIsIdle` | Restored: 45 s, below the server's 60 s |
| `UnresponsiveBrokerTest` | Restored by `keepsHistoryWhenUnavailableShardFailsOver` |
| Leak checks of 45 s; `MysqlVerifyTest` | 45 s is sound for the same reason, but misses a slow release. The earlier edit of `MysqlVerifyTest` was not reached |
| Bodies of new tests, older fixtures, deleted loop tests | Still not reviewed |
| `repair-subscriber-under-writes` | Restored, and stricter. It is an expected failure outside CI, since [L15](bugs/verdicts-r8-3.md) is open |
| `alternating-backups` | Still loose. [L9](bugs/L9.md) is now "not a bug", and no case shows its claim that an upgraded winner loses nothing |
| `findsLostFirstSegmentUnlessUnseenPolicyExplainsIt` | Still accepts `UNKNOWN`. The strict assertion is back as an expected failure of [L33](bugs/L33.md) |
| `testbed latency` | Still loose: only source agents run |
| The recorded-load checker | Its rule is restored as `watermark_understated`, which allows 3 s, and 800 entries where a replay is possible. It found [watermark-r8-1](bugs/watermark-r8-1.md). Its other rules were not compared |
| `finding_without_claim` | Still loose; K21 is open |
| `JoinChecker.isSkipExplainedByLaterRows` | Still loose; joins-r6-2 is open |
| `_may_be_stalled`, `--starved`, `unfresh_too_long` | Still loose, all three |
| `passesOnSeveralMachines`; default waits of 2 minutes | Still loose, both |

### Those checks, revisited

A model-run pass over the rows that were still loose, by a model that had loosened none of them. The independent check was not run again with its three stricter rules.

| Check | Now |
|---|---|
| `JoinChecker.isSkipExplainedByLaterRows` | Removed, with the fix of [joins-r6-2](bugs/joins-r6-2.md) |
| `unfresh_too_long` | A pause has no time for a start any more. A kill keeps it: the testbed ends that outage when the node listens, and no promise limits its start |
| `--starved` | It excuses nothing now, and only waits longer for the start |
| `_may_be_stalled` | A watermark that stands still is no excuse now. Only a repair that restores an earlier verified position is no rise |
| `finding_without_claim` | A version that the topic still has is no excuse now. For a table, or after compaction, the design itself calls such content damage |
| `alternating-backups` | The old case was wrong, since it depended on an election. `upgraded-leader-after-disk-loss` covers the other winner |
| `findsLostFirstSegmentUnlessUnseenPolicyExplainsIt` | Its strict assertion is that of [L33](bugs/L33.md) |
| `passesOnSeveralMachines` | The old test was wrong: a killed copy host replays its skip, which exception 2 does not report. `overlapping-faults.yaml` and `RestartedCopyAgentTest` keep a skip pending across the kill of an agent |
| Default waits of 2 minutes | Kept. A wait in real time asserts no promise; the simulation's `DetectionClocks` and `ClosingClocks` and the testbed's checker have the deadlines |

## Bug files that say `fixed`

Of 177 changed files with that status, the header and the fix's text were checked. Each named test and case exists, and none of those cases is an expected failure.
L13's only test, `fenced-primary`, is not in `quick.txt`, so CI does not run it.

| File | What its own text admits |
|---|---|
| [operations-1](bugs/operations-1.md) | **Not wholly fixed.** `9198ccb1` narrowed the title from "never closes" to "stays `MISSING`", and removed the status's exception. The repaired finding "still stays open", and the known issues omit that |
| [slots-6](bugs/slots-6.md) | **Partly a stated limit,** as before `04327ffc`. The known issues omit it |
| [record-r8-8](bugs/record-r8-8.md) | The second half of its title, the low lag, is only a caveat. It is open as remainder-r8-4 |
| [tables-r7-13](bugs/tables-r7-13.md) | The reported `scrub_overdue` on a subscriber "can remain", and the file names no open entry for it |
| mysql-r7-12, mysql-r7-8, record-r8-5, field-r7-11, connectors-r8-7, web-r7-1 | The reported trigger is fixed. A narrower one remains, and the file names no open entry for it |
| field-r7-2, field-r7-6 | Some inputs need an option. Without it the answer names the option, and is not `MISSING` |
| field-r7-11 to field-r7-14, verdicts-r8-5 | An original case was not run again |
| clients-r7-3, engines-5 | "The comparison remains open" and "What remains" are outdated by the fixes below them |

## Not reached

The bodies of new test files and new fault cases; the product's code; whether each new test fails without its fix; bug files that are open.

## Changed after this review, and not reviewed again

`FindingRules` and its test are as in `04327ffc` again, and scale-r7-6 is open. operations-1, slots-6 and field-r7-11 to field-r7-14 are open. The remainders of tables-r7-13, mysql-r7-8, mysql-r7-12, record-r8-5, connectors-r8-7, field-r7-2 and field-r7-6
have entries of their own (`remainder-r8-*`).
