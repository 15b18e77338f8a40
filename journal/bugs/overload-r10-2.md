# overload-r10-2: Beyond the limit of tracked keys, each round tracks 64 more, until the source agent's heap is full

- IDs: overload-r10-2
- Severity: D
- Status: fixed
- Test: KeyLimitTest
- Cases: `tracked-keys-exceed-limit`

Found by a model-run test of 18d487a9; 04327ffc has it too. It showed in four of four runs. With a limit of 223,952 keys, the export grew from 224,966 to 227,506 in 30 s. A loss below the limit is the control.
By calculation, that is 2 GB of heap a day for each such view-shard, up to 1,048,576 keys in each. No run lasted until the heap was full.

**Cause (read).** A session counts the deviations of its overflow sample as used, and `SharedLimit` then allows it as much as it uses.

**Fix.** A deficit of the shared limit lowers every allowance. The cost: after a flood, its samples take 64 keys for each view-shard from the others' allowance.
