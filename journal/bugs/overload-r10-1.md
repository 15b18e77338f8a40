# overload-r10-1: Large losses in hundreds of view-shards at once exhaust a source agent's heap, and get no finding

- IDs: overload-r10-1
- Severity: D
- Status: fixed
- Test: KeyLimitTest, OverrideBudgetTest
- Cases: `losses-in-many-tables`

Found by a model-run test of 18d487a9; 04327ffc has it too. 200 tables lost 9,900 rows each, and the source agent, with `-Xmx256m`, exited for lack of memory before any finding. That breaks P2, V1 and the limit of a third of the heap.
It also happened with 100 tables and 128 MiB, and twice with 400 tables and 512 MiB, once with a loss every 0.2 s. The control with 10 damaged tables passes. So about one damaged view-shard for each MiB of heap suffices.

**Cause (read).** A round's overrides, its cursor and its sweep all added deviations beyond the shared limit, and the rounds of all view-shards run at the same time.

**Fix.** Rounds reserve all three kinds of addition, and a store bounds the overrides of its open rounds. [The memory of rounds in progress](../round-memory.md) has the options, the costs and what remains unbounded.
The case passes narrowly: 214 MiB of the 256 were live, with 29 full collections in two minutes.
