# limits-r7-12: A record that has lost most of its 300 rows is named `duplicate`

- IDs: limits-r7-12
- Severity: B
- Status: fixed
- Test: `GapFloodTest.callsNoLostRowsDuplicatesBeyondTheRowCountLimit`, `RowCountLimitTest`, `ContinuousShardTest.keepsExceededRowCountThroughRestart`
- Cases: none

Found by a model-run test of 04327ffc.

- **Trigger:** A record of a view with `rows` has 300 rows, and the copy loses 200
- **What happens:** The finding's kind is `duplicate`, "more rows than the projection has"
- **Promise:** F7
- **Repeats:** 2/2; 2/2
- **Cause:** `Fingerprints.java:50` compares row counts modulo 256, or 4 under `ttl`. Read

## Fix

Neither side keeps the true count, and a wider counter would change every saved fingerprint. So the projector notes when a record reaches 256 rows. The shard saves that for each
projection (checkpoint version 9) and feeds it to its standby. From then on, a further row in that view-shard is `corrupt`, which is also true.
A view with a `ttl` cannot have `rows`, so its count of 1 was always exact.

Calling no record of a view with `rows` a duplicate would need no state, but would take the kind from all such views.
A checkpoint of 0.4.0 lacks the note until such a record is next written or read.
