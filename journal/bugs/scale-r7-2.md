# scale-r7-2: Kafka replicas have no fresh verdict for 15 s or more after their agent returns

- IDs: scale-r7-2
- Severity: C
- Status: open, partly fixed
- Test: `ScrubPassTest`, `DecoderPoolTest`, `ReplicaFollowerTest`, `CopyShardTest`, `IndexCheckpointTest`, `CheckpointTest.scrubsRestoredIndexBesideItsFirstRead`; no expected failure, since it depends on CPU time

Found by a model-run test of 04327ffc.

- **Trigger:** `ledgerfield-failures.yaml`; four runs, on one machine and on many
- **What happens:** The brokers' replicas have no fresh verdict for 15 s or more after their agent is back. On one machine they are also old as the load starts, and there are over 100,000 `scrub_overdue` samples
- **Promise:** B1; K72
- **Cause:** The replay and the scrub ran in series, on few threads of a saturated machine

## Fix

The scrub of `kafka-log` reads eight segments at once, a restart starts it sooner, and several threads hash the largest backlogs.
[The journal](../kafka-log-connector.md#freshness-at-peak-load) has the causes, each change's gain and its cost.

After a restart from a checkpoint, the scrub now also runs beside the first read (`EarlyScrub`). That should overlap about 14 s; it was not measured.

Still open: before that change, at full size on 8 cores beside the broker, the replicas were fresh only 58 s after their agent's return in one run, and 20 s in another.
