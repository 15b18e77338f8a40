# K21: without a watermark, a replay from before the history is corrupt

- IDs: K21
- Status: open; a review disputes the earlier status: impossible to fix without stored positions, or for a delete; `UNKNOWN` with them
- Test: CopyWithoutWatermarkTest.namesStalledReplayFromBeforeTheHistoryAsOverdue; expected to fail: IndistinguishableHistoriesTest.confirmsNoReplayOfAVersionFromBeforeTheHistory, confirmsAForeignRecordThatClaimsAPositionFromBeforeTheHistory, SimulationTest.failsToTellDamageFromAReplay

Known from a model-run test, and reproduced in the simulation.

**Cause.** A version that the history has dropped looks like content that the source never had.

**Fix.** A record whose stored position is at or below the history's floor, and below that of the key's oldest known version,
may be a dropped version. Without a claim it is `record_overdue`. Damage in place keeps the known position, and is still a finding.

**Proof for the rest.** The copy has no positions, or the key is unchanged since a snapshot. History A: key K was X before the
history begins, and is Y now; the applier replays X and stalls. History B: K was never X, and somebody writes X by hand. In both,
the source agent has only Y, and the copy's feed shows one write of X. P2 demands `MISSING` in B. A filter of dropped
fingerprints would grow with the log, and lack the versions from before the installation. A replayed delete leaves no position
either, and looks like a lost record (simulation seed 11044030).

**Cost.** Without a watermark, a foreign record that carries such an old position is `record_overdue` instead of a finding.
That misses P2, and the simulation fails such a seed (636, 2099, 24300). Here too the truths are equal. History A: key K was inserted at position P and deleted, both
before the history begins; the applier replays the insert and stalls. History B: K never had that content, and somebody writes it with the position P. The source agent
has no entry of K, and the feed shows one write. P2 forbids `MISSING` in A and demands it in B, and `UNKNOWN` is wrong in neither. The same holds for damage to a key whose
history has an undecodable version, which a replay could have written (40068278).

**Joined views.** One table's stream can be behind the history while every record is correct, because its pending changes cancel or reach no record. Unexplained content is `UNKNOWN` if the
record has changed since the source agent joined the tables (seed 1000715217), or while it keeps changing (1000303785). A version from before that agent's restart that rests for `gap_timeout` is `MISSING`. History A: a grant to bob is inserted and deleted; the stream of grants stalls, the history
drops both entries, the agent restarts, and the stream then applies the insert and stalls again. History B: the two entries named ann, the applier coalesced them, and somebody writes the grant to bob by hand.
Once the entries are dropped, the tables, the history and the copy's writes are equal in both. This is also the sixth exception, with the history's floor as its start.

**A further case in joined views,** from a model-run review and not reproduced: a root row is inserted and deleted, the history drops both entries, and a stalled stream then applies only the insert.
The key counts as never written, so the record is probably `MISSING` after `gap_timeout`.

**Fixes left to try.** The proof holds only for the agent's history. Kafka's log or the binlog may still have the version, but neither has an index by key, so each true corruption would wait for a scan of the retained log.
Answering `record_overdue` for every key with dropped versions needs no scan, but would end P2 for each updated row of a copy without a watermark. Neither was built.
