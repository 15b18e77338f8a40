# record-r10-4: `wait --head` passes a stopped sink that has yet to apply an insert, once the key's tombstone is in another partition

- IDs: record-r10-4
- Severity: A
- Status: fixed
- Test: MovedKeyCoincidenceTest
- Cases: none

Found by a model-run test of 18d487a9.

- **Trigger:** The sink is stopped. A key is inserted in partition 0 before the call, and deleted in partition 1 during it
- **What happens:** Partition 0 is verified through the insert, above its watermark, and the wait passes. The sink will still apply that insert
- **Promise:** P1: an absence is no sign of progress, and the verified position passes the writes in between once the watermark has
- **Repeats (failed/run; controls passed/run):** 2/2; 1/1
- **Cause:** Read. `OrderedMerge.findReachedVersion` takes any later match as progress. It lacks the rule of `CoincidenceLimit` ([scale-r7-1](scale-r7-1.md))

**Fix.** If an earlier state of the key explains the record too, each differing version that a stored watermark has yet to pass may still be applied. A match after such a version is no progress in any shard.
This covers a value that changes back as well. A copy without a stored watermark keeps its rule, since nothing would ever pass those versions.
My first change also kept such a match from closing a finding, which two seeds of `SharedCopyOracleTest` showed. A repair needs correct content, not progress, so only the limit of the verified position changes.

**Cost.** One more pass over the versions of a key of several shards.
