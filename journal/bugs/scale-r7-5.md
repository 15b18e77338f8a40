# scale-r7-5: The last of 200,000 skips in a row is named after 69 s

- IDs: scale-r7-5
- Severity: C
- Status: fixed
- Test: `GapFloodTest.groupsSkippedRunWhoseKeysAreRewrittenBetweenReads`, `RoundPacingTest.addsNoDelayWhileFloodHasGapsToConfirm`

Found by a model-run test of 04327ffc.

- **Trigger:** A `contiguous` applier skips 200,000 entries in a row of a shard with 30,000 writes/s
- **What happens:** The last record is named after 69 s, and one repaired key was still listed after 13 s
- **Promise:** P2, F3
- **Cause:** Not isolated; see limits-r7-2

## Causes and fixes

| Cause | Fix |
|---|---|
| The lookups in a compacted log timed out and began again, so gaps stayed provisional | See [scale-r7-4](scale-r7-4.md) |
| One run became up to 1,024 findings, each of which changed in every round. A key that the source rewrote between its two reads was confirmed at its new position, and the delete of a skipped insert looked applied | `SkippedSpans` keeps the runs of two rounds' states, and a delete interrupts no run |
| A flood with a finding had a round every 2 s, so a new gap waited up to 4 s for its two reads | It has one each second while a gap needs its second read |

The numbers are in [large-losses.md](../large-losses.md#a-run-of-skips).
