# K35: the age of a gap restarts when its wrong content changes behind the history

- IDs: K35
- Status: fixed
- Test: SimulationTest.keepsEveryInvariantForEarlierFailures

Known from the simulation, as in seeds 7616, 10571 and 18018.

**Cause.** Any new content counted as a hidden version while the history had a hole, and so did a second source agent
that knew more.

**Fix.** The age restarts only if the key's due position has risen too. New content is then a hidden version or damage,
and nobody can tell which, so the simulation restarts its clock in that case (seeds 6187, 11215).

**Cost.** None.
