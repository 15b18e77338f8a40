# replay-r10-2: under `max_applied`, the verified position can pass a pending write of a key whose value keeps changing back

- IDs: replay-r10-2
- Severity: A
- Status: open, no fix tried
- Test: expected to fail: SimulationTest.failsForAMatchThatAnEarlierRoundTookFromTheWatermark

Found by the model-run simulation, in 3 of 5,000 seeds (220001399, 220003020 and 220004074), which also fail at 18d487a9. Each has three values and several workers. It was not shown on real stores.

**How it shows,** in the first seed. A key has the values A, B, A, B at 471, 472, 474 and 475. The copy holds 471 under the watermark 472, whose entry a slow worker still has. That match with 474 counts, and the verified position is 474.
The worker then applies 472, which equals 475. The verified position rises to 475 under the watermark 473, although the copy has yet to write 474.

**Cause, from the traces.** `CoincidenceLimit` takes the last verified position as passed for every key. But that position may itself rest on the watermark's claim of an entry that was in flight.

**Fix to try.** For a key that the copy has written since that round, start from the watermark instead. Doing so for every key would make the verified position fall back under a watermark that is saved late.
