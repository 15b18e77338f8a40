# gap-r6-3: while the gap table is at its key limit, compaction can excuse a lost record of a lagging copy, so its finding is late

- IDs: gap-r6-3
- Severity: C
- Status: fixed
- Test: CompactedLossTest, SimulationTest.confirmsALossWithoutARowDespiteCompaction

Found by the simulation, in seed 90090276 at 3226b063; it also fails at adae1641. A copy lags by 48 s on a compacted log, and eight records are damaged at once while the table has room for six.
The view-shard is `MISSING` for other keys, but no finding covers key 17 after 60 s.

**Wrong guess.** The record had been verified, and was first evaluated at its next version, which compaction had removed. That can happen, and such a gap was excused. But the rule for it did not fix the seed.

**Cause.** The copy had held the record only during an overflow, in which the table's verified position stands still. So the table did not know that, and the removed entry excused the absence.

**Fix.** No key is excused whose `validUntil` is below the table's verified position. While that position is below a stored watermark, the source agent also recognizes removals itself (`LostKeys`), and asks the log about none of them.

**Cost.** One more lookup per delete, only on a compacted log and during an overflow.
