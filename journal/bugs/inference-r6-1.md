# inference-r6-1: An inferred watermark stops after 4,096 entries that were applied during a restart of the copy agent

- IDs: inference-r6-1, record-r7-3
- Severity: C
- Status: fixed
- Test: UnobservedWritesTest
- Cases: none

Found by the model-run independent check of `3226b063`, on a saturated machine. The applier had skipped entry 10,219. For 1.7 s, the verdicts were `LAGGING` where the checker demands `UNKNOWN`.
Their verified position was right, just below the skip.

## Cause

The first guess, an applier that wrote 16,000 entries within 8 s, was wrong. The copy's own log shows that it had applied most of them three minutes earlier. It was the inference that had lost its position.

| Seconds from the applier's resumption | Event | Stated watermark |
|---|---|---|
| -145 | The applier is past the skip | 16,717 |
| -142 to -128 | The copy agent is down, and gets an old disk. The applier stalls at -133 | |
| -108 to 4.3 | The restored watermark stands, as no round sees the applier's progress | 3,503 |
| 0.4 | The checker's bound passes the skip, and its 6 s begin | 3,503 |
| 5.1 | | 7,547 |
| 6.1 | The watermark passes the skip, and the gap's age begins | 19,399 |
| 7.1 and 8.1 | Two rounds are `LAGGING`: `VerdictEvaluator.mayBeInFlight` omits a gap for `GapSummary.GRACE_MILLIS`, 2 s | 19,897 and 20,415 |
| 9.1 | `UNKNOWN` (`gap_unconfirmed`), with a gap age of 2.9 s | 20,997 |

So the violating verdicts had a watermark above the skip, and were within the documented 2 s of grace. With the 5.7 s that the inference took, that exceeds the checker's 6 s. `docs/watermarks.md` gives the inference no time limit.

`WatermarkInference.observeStoredVersions` serves an idle copy, but ran once, over at most 4,096 entries, and this watermark was about 14,000 too low.

## Fix

`StoredVersionSearch` examines one window of 4,096 entries in each round. The first lies around the first entry that the copy lacks. The distance to the next grows fourfold while they raise the watermark,
and is halved once one does not. Repeating adjacent windows, as first proposed, would take four minutes for a million entries. A window passes an entry by the same alignment as observed writes.

**Cost.** Some more windows, once after a restart of the copy agent. `inference-stops-at-4096` and its control pass.

It first showed in `testing/independent-check` with `--seed 7010 --source kafka --outages disk-loss --faults dense --named-tables`.

## Reproduced as record-r7-3

Found by a model-run test of 04327ffc.

- **Trigger:** `watermark: inferred`. While the copy agent restarts, the applier applies over 4,096 entries, skips one near the end, and then idles
- **What happens:** The watermark stays at 4,095, and the skip stays `record_overdue`. With 4,000 entries it is `MISSING`
- **Promise:** P2; docs/watermarks.md (four later keys)
- **Repeats:** 3/3; 3/3
- **Cause:** `WatermarkInference.java:96-99` examines stored versions once
