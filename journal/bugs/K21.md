# K21: without a watermark, a replay from before the history is corrupt

- IDs: K21
- Status: open, partly fixed: fixed where a search of a Kafka topic finds the version; open for PostgreSQL, MySQL and joined views
- Test: ReplaySearchTest, RetainedLogReaderTest, SimulationTest.tellsReplaysOfALogFromDamage, CopyWithoutWatermarkTest; expected to fail: IndistinguishableHistoriesTest.confirmsNoReplayOfAVersionFromBeforeTheHistory, confirmsAForeignRecordThatClaimsAPositionFromBeforeTheHistory, SimulationTest.failsToTellDamageFromAReplay
- Cases: none

Known from a model-run test, and reproduced in the simulation and by the fault case `replay-from-before-history`.

**Cause.** A version that the history has dropped looks like content that the source never had.

**Fix.** A record whose stored position is at or below the history's floor, and below that of the key's oldest known version,
may be a dropped version. Without a claim it is `record_overdue`. Damage in place keeps the known position, and is still a finding.
Behind Kafka, the source agent also [searches the retained log](../replay-search.md), which has the costs. A version that it finds is `record_overdue`.
A foreign record with an old position is a finding once the log refutes it (seeds 24300 and 71014063).

**What remains.**

| Case | Why |
|---|---|
| A few records without positions, replayed from the middle of a log that takes far longer than `gap_timeout` to read | No sample meets them. P2 demands a finding within 60 s for the same observations |
| A version that retention or compaction has removed since the applier read it, or that has a TOAST placeholder | The log no longer shows it |
| PostgreSQL | A slot cannot be read backwards, and the agent's own has been released |
| MySQL | The binlog has the version. It can be read only forwards from the start of a file, of up to 1 GiB for all tables, at 4 MiB/s. No reader was built |

**Proof for a source without a readable log.** The copy has no positions, or the key is unchanged since a snapshot. History A: key K was X before the
history begins, and is Y now; the applier replays X and stalls. History B: K was never X, and somebody writes X by hand. In both,
the source agent has only Y, and the copy's feed shows one write of X. P2 demands `MISSING` in B, and `UNKNOWN` would hide every corruption of such a copy.
A replayed delete leaves no position either, and looks like a lost record (simulation seed 11044030).

A foreign record that carries an old position is `record_overdue` there (seeds 636 and 2099). History A: key K was inserted at position P and deleted, both
before the history begins; the applier replays the insert and stalls. History B: K never had that content, and somebody writes it with the position P. The source agent
has no entry of K, and the feed shows one write. P2 forbids `MISSING` in A and demands it in B, and `UNKNOWN` is wrong in neither. The same holds for damage to a key whose
history has an undecodable version, which a replay could have written (40068278).

**Joined views.** One table's stream can be behind the history while every record is correct, because its pending changes cancel or reach no record. Unexplained content is `UNKNOWN` if the
record has changed since the source agent joined the tables ([L5](L5.md), [L4](L4.md)), or while it keeps changing (1000303785). A version from before that agent's restart that rests for `gap_timeout` is `MISSING`. History A: a grant to bob is inserted and deleted; the stream of grants stalls, the history
drops both entries, the agent restarts, and the stream then applies the insert and stalls again. History B: the two entries named ann, the applier coalesced them, and somebody writes the grant to bob by hand.
Once the entries are dropped, the tables, the history and the copy's writes are equal in both. This is also the sixth exception, with the history's floor as its start.
