# ddl-r6-1: after DDL on an idle PostgreSQL table and a failover of its source agent, a wrong row can stay `history_unavailable` until the next write

- IDs: ddl-r6-1
- Severity: C
- Status: fixed
- Test: UnloggedChangeCheckTest.judgesRecordThatMatchedOnAnotherSourceAgentAtThePositionOfTheChange, AuditStreamTest.wakesIdleCallWhenTheHeadPassesAnUnloggedChange

Found by the model-run fault case `loss-after-ddl-wrong-row`, which failed in two of three runs on saturated cores. A column's type changes, the copy matches the
changed source, a row is corrupted, and the source agent changes before the gap is confirmed. The key is then undecidable, and the view `UNKNOWN`. An absent row is found.
With a kill of the source agent after the first two findings, the case failed in three of four runs; that variant is not committed, because its outcome varies.

**Cause.** The fix of [regressions-1](regressions-1.md) keeps a match in the gap table only as a verified position above the DDL's. One that equals it proves nothing,
since that head may have been read before the DDL was visible. The first rounds after the DDL often have exactly that head. They used to be followed by others, but an idle view-shard
now has no rounds: a log of each evaluation showed none after a `CHECKPOINT` had moved the head. The first source agent knows of the match, but only in its memory.

**Wrong guesses.** That a round which began before the DDL left no baseline: the first agent had one. That the head only had to pass the DDL: no round then takes place.

**Not confirmed.** In the first failure the verdicts showed a verified position above the DDL's. It may have come from a renewal, which the gap table does not see.

**Fix.** A round that began after the agent knew of the change, and that verifies the copy exactly at its position, reports the next position as covered. That tells the match from one before the DDL, without a new field in the gap table.
It applies only under a stored watermark, whose next move discards it. An idle view-shard has one more round when the head reaches or passes a change.

A copy that no round has compared with the changed source has no match to keep; see [regressions-1](regressions-1.md).
