# recorded-6: after an outage, an entry that has been in flight for 2 s is MISSING

- IDs: recorded-6
- Status: fixed
- Test: GapConfirmationTest.restartsTheTimeoutOfAKeyThatWasCorrectDuringAnOutage

Found by a model-run test of 13c9ece9. The source reverted a change during an outage, and then changed the key again.

**Cause.** `GapRule` assumed that only a write of the copy ends a gap between two reads.

**Fix.** A gap that is in no finding starts again if the source has since had the held content at or above its position.

**Cost.** None.
