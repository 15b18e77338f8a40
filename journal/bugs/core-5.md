# core-5: a backlog is reported as loss

- IDs: core-5, core-6
- Status: fixed
- Test: BacklogTest.keepsTheVersionsThatASlowWorkerStillWrites

Found by a model-run test of 73584b5f. A parallel applier that worked off old entries got findings for writes in flight.

**Cause.** The history was trimmed through the watermark, and a key counted as at rest from its commit. An entry is in
flight from when the watermark passes it.

**Fix.** `WatermarkHistory` gives the position that the watermark passed `gap_timeout` ago. The history reaches back to
it, with a margin, and fast confirmation requires it.

**Cost.** Up to 60 s more history for a lagging copy. For `gap_timeout` after a rewind or a copy agent's start, damage
under `max_applied` waits for the timeout.
