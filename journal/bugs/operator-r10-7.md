# operator-r10-7: If two MySQL tables exchange their names back after the monitors lost their disks, the open finding lacks its newer notes

- IDs: operator-r10-7
- Severity: C
- Status: fixed
- Test: NoteDurabilityTest.keepsTheNotesOfATableThatGetsItsFormerNameWhileTheLogIsLost
- Cases: `tables-exchanged-back`

Found by a model-run test of 18d487a9. It breaks M8. It showed 3 of 3 times, and the control passed. The notes stay on an archived finding.

**Cause, by reading.** The copy agent keeps an archived finding for an hour, so it returns both the present finding and its predecessor. The table that has the first name again adopts the predecessor.
An adopted group has no `hasUnverifiedKey`, and so inherits nothing from the other.

**Fix.** A group that is adopted from another history, or after a later snapshot, has an unverified key. The first version had only the history,
and passed its test but not the case. **Cost.** None.
