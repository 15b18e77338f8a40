# simulation-9: a finding counts a record that its group no longer has

- IDs: simulation-9
- Status: open, no fix tried
- Test: SimulationTest.countsKeysOfRestoredGroupInNewHistory (expected to fail)

Found by the simulation during a [model-run review](../test-review.md), seed 10801. The copy agent restarts, and the source is
created again one round later. The finding then states three records, and its group has two keys.

**Cause.** Not diagnosed. The checker may be wrong, if the count is meant to stay until the restored group is confirmed.

**Fix.** None.

**Cost.** None.
