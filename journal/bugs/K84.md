# K84: the simulation omits the scrub, reloads and several stores

- IDs: K84
- Status: open, only `standby.yaml` was added to ScenarioIT
- Test: ScenarioIT.passesScenario; no expected failure, since this is missing coverage

Found by a model-run review.

The simulation's [list of omissions](../../docs/development/simulation.md#not-covered) still has connectors, the scrub, TTLs, new
projections and witnesses. The independent check still has only PostgreSQL copies. The recorded load of
`testing/fault-cases/record` adds reloads and moved views. The other fault cases test single triggers, not random faults under load.
