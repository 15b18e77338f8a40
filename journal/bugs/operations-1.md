# operations-1: on a trimmed topic, a repaired finding never closes after a new projection or seed

- IDs: operations-1
- Status: open, fixed for a new projection and for single keys; a range whose key IDs are lost stays open
- Test: FindingAdoptionTest, FindingPlannerTest.closesARepairedRangeOfATrimmedLogAfterANewHashSeed
- Failing cases: `range-outlives-repair-restored`

Found by a model-run test. The intact copy stayed `MISSING`.

**Cause.** On a trimmed log, a finding closes only by its keys. The new table refused them: backups were bound to the
projection, and a single key to its ID.

**Fix.** A backup's keys are adopted under any projection with the same key IDs. A single key is hashed again from its name.

**What remains.** Only the first key of a range has a name, so a new `hash_seed` loses the others, as does the loss of the table and
its backups. One of them may still be absent, and the log no longer names it. A fix needs the seed and the key lists in the monitors' backup.
Removing the view and adding it again archives such a finding.

**Cost.** None.
