# core-8: source agents exhausted their heap on a lagging copy

- IDs: core-8
- Status: fixed
- Test: DeviationLimitTest

Found by a model-run test of 73584b5f. One large transaction, one record far ahead or a jump of the watermark made both agents of a shard run out of heap.

**Cause.** The model's cursor created a heap object for each entry that it passed and the copy lacked, without a limit.

**Fix.** These objects count towards the agent's key limit, and the cursor moves only if they fit. Otherwise the verified prefix is found without moving it, a record far ahead is left to narrowing, and a jump of the watermark begins a new model. A node that runs out of heap prints a preallocated message.

**Cost.** A jump beyond the limit costs one scan of the shard. While a transaction beyond the limit is pending, each round reads its entries again.
