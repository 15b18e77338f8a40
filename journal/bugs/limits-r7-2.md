# limits-r7-2: The loss of a whole table of 6M rows never becomes a finding, and a copy of 4M rows at one position gets no verdict

- IDs: limits-r7-2
- Severity: C
- Status: fixed
- Test: `NarrowingCostTest`, `SlowNarrowingTest`, `GapFloodTest.coversLossBeyondKeyLimitWithoutTimeoutUnderContiguousWatermark`
- Cases: none

Found by a model-run test of 04327ffc.

- **Trigger:** `TRUNCATE` of a subscriber's table of 6M rows. Or the installation on an intact copy of 4M rows that all store one LSN, at 1 TiB of WAL
- **What happens:** **The loss of the whole table never becomes a finding**, and the intact copy never gets a verdict: `unverified` for the 150 to 180 s observed, with a busy core. With 2M rows, the finding and the export stay at 262,406 keys, also after a restart, and no keyless finding follows
- **Promise:** P2, F11; the runbook's "ends within seconds"
- **Repeats:** 4/4; 2/2, and 2/2; 2/2
- **Cause:** `ShardRounds.java:46,363`: narrowing ends after 8 steps and 1 s, and each round starts at the root. Many records at one position need 9 to 12 steps of full scans. An emptied index is not positionless (`CopyIndex.java:219`). Read

## Fix

A first fix let each round descend to its first listing. `truncated-large-copy` was then `MISSING` after 57 s on four busy cores, and each round still began at the root.
Narrowing now [descends through key IDs](../large-losses.md), and continues between rounds.
