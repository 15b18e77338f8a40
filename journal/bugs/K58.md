# K58: a source agent's memory grew while keys are re-created

- IDs: K58
- Status: fixed
- Test: KeyIndexTest.freesReplacedNamesWithoutGarbageCollection

Found by a model-run test of two hours, in which a source agent's anonymous RSS grew by 0.2 MiB per minute. `scripts/launch.sh` has since trimmed the native heap.

**Check.** One run on a busy machine wrote 6.9M records over 600,000 keys in 23 minutes. Half were deletes, which is more than in the two hours. The heap was fixed at 384 MiB and touched in advance, and `history_retention` was 20 s. The two source agents had 607 to 616 MiB of anonymous RSS in minutes 6 to 9, and 615 to 620 MiB in minutes 20 to 23. Single samples varied by up to 13 MiB. The monitor, which does not trim, rose from 647 to 684 MiB; the cause was not examined.

**Cause.** Once half of the key names belong to purged keys, `KeyIndex` moves the rest to a new off-heap store. It left the old store to the
garbage collector. That store has long been in the old generation, which a steady heap does not collect. A replaced shard left its names
in the same way.

**Fix.** Both free the store at once. The run of two hours was not repeated.

**Cost.** None.
