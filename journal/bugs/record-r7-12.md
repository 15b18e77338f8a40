# record-r7-12: Without a watermark, an open finding keeps further damage from being named after a new snapshot of the source

- IDs: record-r7-12
- Severity: C
- Status: fixed
- Test: DamageBesideFindingTest
- Cases: none

Found by a model-run test of 04327ffc.

- **Trigger:** No watermark. A corrupt or extra row has a finding, and the source takes a new snapshot (lost disk; in the load, MySQL DDL). Only hot keys are written
- **What happens:** Further corrupt or extra rows stay overdue, and get no finding, although the copy is at the head
- **Promise:** P2, J9
- **Repeats:** 3/3; 3/3
- **Cause:** `WatermarkInference.java:122` reaches the floor only through a verified position, which the first row prevents; `GapRule.java:318` then claims no damage

**Fix.** The same cause held the inferred watermark down without a snapshot, until `history_max_size` cut the history above it. The copy agent now states that all keys of its table are in findings, and unchanged.
The inference then uses the position through which the other keys are correct (`RemainingKeys`). A key that differs and has no finding still holds it down, since the copy may be behind.

**Cost.** One field in a round's request. A view without a watermark that has a finding looks up the keys of up to 16,384 entries in each round.
