# record-r10-4: `wait --head` passes a stopped sink that has yet to apply an insert, once the key's tombstone is in another partition

- IDs: record-r10-4
- Severity: A
- Status: open
- Test: none yet
- Cases: `wait-with-moved-tombstone`

Found by a model-run test of 18d487a9.

- **Trigger:** The sink is stopped. A key is inserted in partition 0 before the call, and deleted in partition 1 during it
- **What happens:** Partition 0 is verified through the insert, above its watermark, and the wait passes. The sink will still apply that insert
- **Promise:** P1: an absence is no sign of progress, and the verified position passes the writes in between once the watermark has
- **Repeats (failed/run; controls passed/run):** 2/2; 1/1
- **Cause:** Read. `OrderedMerge.findReachedVersion` takes any later match as progress. It lacks the rule of `CoincidenceLimit` ([scale-r7-1](scale-r7-1.md))
