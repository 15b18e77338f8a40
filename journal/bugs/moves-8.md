# moves-8: with one monitor down and a slow link to the copy agent, no finding opens

- IDs: moves-8
- Status: fixed
- Test: UnwitnessedEntryTest.waitsForASlowWitnessWhileAMonitorIsDown

Found by the model-run fault case `slow-witness`: a skip was still `gap_unconfirmed` after 75 s.

**Cause.** The fix of K16 made the witnesses' response a condition of the append while a monitor is down, but kept their timeout of 300 ms.

**Fix.** If a monitor does not store the announcement, the leader asks the witnesses again, with the 2 s that a recovery gives
them. The confirmation of a note has 2 s too.

**Cost.** While a monitor is down and the witnesses are silent, each attempt delays other changes by 2 s more. With silent
witnesses, a note takes 1 s longer. A witness whose round trip exceeds 2 s still counts as down.
