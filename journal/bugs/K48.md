# K48: keys that only trail keep a loss out of the overflow sample

- IDs: K48
- Status: open, fixed unless narrowing never reaches the lost key
- Test: GapFloodTest.confirmsALossWhileTrailingKeysFillTheTableAndItsSample, GapFloodTest.confirmsALossAboveCompactedEntriesThatOnlyNarrowingShows (expected to fail)

Known from a model-run review. Reproduced with 600 hot keys that trail by one version, a table of 256 keys and one lost
record: no finding opened.

**Cause.** A sampled key kept its slot while it was incorrect, although its age restarted in every round, and free slots
went to arbitrary keys.

**Fix.** A full sample drops the keys that move forward or that compaction excuses. Free slots go to the keys that have
been incorrect from the lowest position.
Narrowing still stops at the lowest differences once the table is full. If compaction excuses those, a loss above them that
no change feed reports stays `UNKNOWN`.

**Cost.** A heap of 64 states per round with an overflow.
