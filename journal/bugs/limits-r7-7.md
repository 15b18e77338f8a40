# limits-r7-7: History files that have filled an agent's disk are never released

- IDs: limits-r7-7
- Severity: E
- Status: fixed
- Test: `ChangeHistoryTest`, `HistoryTrimmerTest.releasesTheFilesOfDroppedHistory`, `FullDiskTest`
- Cases: none

Found by a model-run test of 04327ffc.

- **Trigger:** The history of a backfill fills the agent's volume (200 MiB, below `history_max_size`)
- **What happens:** `disk_full` for all tables without end, long after the history is dropped. `du` shows 26 MiB, so the operator finds nothing to delete. No checkpoint succeeds, and the durable slot keeps its WAL
- **Promise:** A7
- **Repeats:** 3/3; 2/2
- **Cause:** `HistoryFile.java:49`, `ChunkPool.java:43`: unlinked, mapped extents take all free space, and are never released. Read

## Fix

The pool takes chunks from its lowest extent, a trim moves the chunks of slow shards there, and the trimmer truncates each empty extent beyond a quarter of the used size.
That costs one open file for each 16 MiB.

The case still failed after that, because the history had never been dropped: a full disk refuses each round, so no copy could show that it had passed the entries.
The stored watermark of a refused round now releases the history, after one and a half times `gap_timeout`. Dropping the oldest entries at once would be simpler, but a lagging copy needs them.

A copy without a stored watermark shows no progress in a refused round, so its history stays until space is freed or the other source agent serves it.
