# join-age-1: A restart of the copy agent restarts the age of a busy joined record's gap

- IDs: join-age-1, record-r7-4
- Severity: C
- Status: fixed
- Test: `JoinSimulationTest.namesTheGapOfABusyRecordInTimeThroughARestartOfTheCopyAgent`
- Cases: none

Found by the model-run independent check of `3226b063`, under `max_applied`. A busy record lacked one tag. Its gap was 20 s old when all nodes were stopped cleanly, and 0 s old
when audits resumed 31 s later. The finding came after 70.5 s on P2's clock. The view was `UNKNOWN` throughout.

## Probable cause

This comes from the record and the code, and was not reproduced.

1. The gap was `corrupt`, and the record's other cells changed every few seconds. If no known version explains a record, its `unexplainedPosition` is the history floor.
2. For new content at the floor, `JoinedGapRule.advanceGap` limits the age to `WatermarkHistory.measureClaimNanos`: the time for which the watermark has claimed that position.
3. `SavedTable` has the gap's age, but not the `WatermarkHistory`. After the copy agent's restart, the claim time is 0, so the first read of new content sets the age to 0.

The limit is deliberate. It [removed a false finding](../joined-views-cells.md#what-the-simulation-found) at offset 516584, where a restored age was applied to another version.
The first guess blamed the source agents, which do not save the joined records. But `JoinMaintainer` rebuilds them from the tables' highest floor, and the steps above need no restart of a source agent.
The record does not show whether the checkpoint held this gap's row, or its `unexplainedPosition`.

## Proposed fix

Save the samples of `WatermarkHistory` as ages in `SavedTable`, and restore them without counting the outage. The existing rules for a lower watermark and a new history then apply to them.
This needs a new version and a migration of the gap table's format. It is also not clearly safe: a backup or an old disk may predate a rewind of the copy, and its claim times could confirm a gap early.
So restore them only from the checkpoint of a clean shutdown, once, and run the join simulation with offset 516584. A deterministic test: age a joined gap at the floor, save and restore the table, read new content, and assert the age.

It first showed in `testing/independent-check` with `--seed 7004 --source postgresql --outages mixed --faults sparse --named-tables`.

## Reproduced as record-r7-4

Found by a model-run test of 04327ffc.

- **Trigger:** A busy joined record loses a tag, and the copy agent restarts cleanly 30 s later
- **What happens:** No finding after 60 s of audits. With a restart at 35 s, it came after 83 s
- **Promise:** P2
- **Repeats:** 3/3; 3/3
- **Cause:** `JoinedGapRule.java:38`, as the journal says

## Fix

The simulation reproduced it. `RoundClock` saves the watermark's claims as ages, in the file and in the backup of a joined view, so a crash keeps them too.
A lower watermark or a new history limits them as before. A rewind that begins and ends during the outage is not seen, as for the age of any gap, and two further reads must still confirm it.

**Cost.** Up to 290 bytes per joined view-shard in a backup. The gap file has version 5 and the backup version 6; both read their predecessors.
