# K3: a copy without a watermark is LAGGING after its agent loses its disk

- IDs: K3
- Status: fixed
- Test: SimulationTest.keepsEveryInvariantForEarlierFailures

Known from the simulation, in seed 16518.

**Cause.** The monitors had no backup, because they dropped the reports that preceded the inventory, and the agent sends
each backup once.

**Fix.** A monitor whose first result of a view-shard lacks a backup asks for all reports again.

**Cost.** One more full report per agent after a change of the inventory.
