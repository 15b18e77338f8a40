# simulation-1: four simulation seeds still fail

- IDs: simulation-1, simulation-2, K22, K36
- Status: open, reproduced
- Test: SimulationTest, one test for each ID (expected to fail)

Found by the simulation. Seed 201187 (simulation-1), 206424 (simulation-2), 227156 (K22) and 414860 (probably K36) break an invariant. Whether the first two also fail at 73584b5f is unknown.

**Cause.** In 201187 a backup arrives late, and a key is absent from its finding for one round. In 206424 a peer trims history that a copy needs.

**Fix.** None yet.

**Cost.** None.
