# record-r10-6: The finding of a wrong number of equal rows closes as repaired, and `wait --head` can pass, after a restart of the copy agent or a large transaction

- IDs: record-r10-6
- Severity: A
- Status: fixed
- Test: `LinkedRowTest.keepsFindingOfEqualRowsWhileTheExactPositionIsUnknown`
- Cases: none

Found by a model-run test of 18d487a9.

- **Trigger:** A subscriber's table without a key has one equal row too many, or too few. The copy agent restarts, or its feed streams a transaction of any table. The source's count then reaches the copy's, above the watermark
- **What happens:** The finding closes as `repaired`, and the wait passes. With the subscriber's next transaction, a new finding opens without the note
- **Promise:** P1, P4: a subscriber must hold as many equal rows as the source had at its exact position, and no restart closes a finding
- **Repeats (failed/run; controls passed/run):** 1/1 for each case, and twice under random writes; 1/1
- **Cause:** Read. The exact position is unknown until the feed has a transaction that names its origin (`FeedRouter.exactOrigins`). Meanwhile any later count of the source makes the copy correct

**Fix.** A round now states that its table has no key, also while the exact position is unknown. The verified position then stays below the first entry above the stored watermark,
and a key proves no repair while such an entry concerns an equal row. The first exact round moves the finding. This covers a `query` watermark too.

**Cost.** One field of `TableRequestProto`. In a table without a key, a watermark that is saved less often than `max_lag` shows as lag. Without an exact position, a finding
of equal rows closes only once none of them is pending, and a difference that no finding has yet is still found only when they rest.
