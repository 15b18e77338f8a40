# K16: a confirmed finding or note is lost if no witness saw it, and one disk is old

- IDs: K16
- Status: fixed
- Test: OperatorRequestTest.confirmsNoNoteThatOneOldDiskCouldLose, UnwitnessedEntryTest.opensAFindingOnlyIfEveryMonitorKnowsOfIt, RecoveryRuleTest.trustsNoWitnessWhoMissedAnEntryThatWasAnnouncedToTheMonitors

Found by a model-run review, by reading.

**Cause.** An entry was confirmed although neither the witnesses nor every member knew of it. Recovery took the witnesses'
record for an upper bound.

**Fix.** A note gets 200 only once half of the witnesses know its position, or every member has synced it. A finding is
visible as soon as it commits, so its check precedes the append: half of the witnesses, which intersect every majority, must
know the position. Otherwise every member syncs it to the file `log-metadata`, and a recovery that finds it there waits for the absent monitor.

Rejected: requiring one witness for a write and all for a recovery. With one of three hosts dead, a restart of one more monitor
would stop all answers.

**Cost.** While a monitor and more than half of the witnesses are down, a note gets 503, and new findings stay
`gap_unconfirmed`. To keep one rack from causing that, the witnesses are up to 25 copy agents, chosen by the hash of their names,
instead of the first five. An entry that only the monitors knew of is still lost if all that respond have lost their disks too.
The fix caused moves-2, moves-7 and moves-8; moves-7.md says why it stays.
