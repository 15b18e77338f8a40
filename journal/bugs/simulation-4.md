# simulation-4: a finding whose key leaves both sides at a snapshot closes late beside an undecidable key

- IDs: simulation-4
- Status: open, fixed only for an extra record that outlasts the snapshot (simulation-3)
- Test: SimulationTest.closesFindingOfKeyThatBothSidesDeletedBeforeSnapshot (expected to fail)

Found by the simulation, seeds 717926 and 763431.

**Cause.** The key may have been renamed, so its finding closes by position, as in K40. An undecodable record or an
overflow holds that position back.

**Fix.** None. To close at once would close the findings of renamed keys unrepaired. A source would have to state that a
snapshot kept its key columns.

**Cost.** None.
