# K35: the age of a gap restarts when its wrong content changes behind the history

- IDs: K35
- Status: open, fixed unless the history lacks a version that the new content may be
- Test: SimulationTest.keepsEveryInvariantForEarlierFailures; SimulationTest.keepsAgeOfGapWhoseContentChangesAtRewind (expected to fail)

Known from the simulation, as in seeds 7616, 10571 and 18018.

**Cause.** Any new content counted as a hidden version while the history had a hole, and so did a second source agent
that knew more.

**Fix.** The age restarts only if the key's due position has risen too. New content is then a hidden version or damage,
and the auditor cannot tell which.

**What remains.** In that case the finding is late (seeds 11215 and 502784). No exception to P2 restarts its clock, so a
[model-run review](../test-review.md) removed that excuse from the simulation.

**Cost.** None.
