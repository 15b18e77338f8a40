# moves-2: with one of three monitors and one of two copy agents down, a note gets 503

- IDs: moves-2
- Status: fixed
- Test: UnwitnessedEntryTest.confirmsANoteThatHalfOfTheWitnessesKnowOf

Found by the model-run fault case `note-with-one-host-down`: every attempt got 503, although findings opened.

**Cause.** The fix of K16 required a majority of the witnesses for a note, and half of them for a finding.

**Fix.** Both use `Witnesses.intersectsEveryMajority`. Half suffice, because a recovery needs the records of a majority.

**Cost.** None.
