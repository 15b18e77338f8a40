# Review of `KeylessChecker`

A model-run review, by a model that did not write the checker. Its author had added four allowances after failures. Each was counted in 1,000 new seeds
(from 100,000,010,000), and compared with the promises.

| Allowance | Seeds that used it | Decision |
|---|---|---|
| Any verified position of an intact copy without an exact position | 0 that the next one does not cover | Not permitted, and not needed. Removed |
| A copy behind a snapshot is verified through it | 18 | Exception 6 permits it only if every key equals a version from the verified position on. The checker now tests that. It accepts a position above the snapshot on the same terms, as 2 of 2,000 seeds have it |
| Any verified position below a snapshot | 2 | Not permitted: a damaged copy was verified beyond its damage. Removed; see [rows-r10-1](bugs/rows-r10-1.md) |
| The last finding closes once a snapshot has hidden updates | 16 | Not permitted: a new snapshot is no repair. Removed; see [rows-r10-2](bugs/rows-r10-2.md) |
| The last finding closes once some of the damage has healed | 0 | Not permitted, since a partial repair shrinks a finding. Removed |

**The model was wrong too.** The simulated keyless table stated key columns, which a real one does not. With them, a key that leaves the table with a snapshot counts as deleted, and not as renamed.
That explained the closures of a lost row that updates keep moving. Those of equal rows remained, in 12 of 2,000 seeds.

**Not changed.** Without an exact position the simulation damages only the moving row, since a wrong number of equal rows then [looks like another position](linked-rows.md#equal-rows-need-an-exact-position).
