# L34: No finding opens while one monitor and most witnesses are down, although a majority is reachable

- IDs: L34
- Severity: C
- Status: open
- Test: UnwitnessedEntryTest.opensAFindingOnlyIfEveryMonitorKnowsOfIt shows the wait; no expected failure, since it would contradict that test

Listed by a model-run review of 04327ffc.

- **Trigger:** One monitor and most witnesses are down; or two monitors without disks await the third
- **What happens:** No finding opens although a majority is reachable
- **Promise:** P2; exc. 5 was widened (e20760ab) after failed runs
- **State:** Documented
- **Evidence:** `journal/test-review.md`, `journal/test-review-joins.md`

**Cause.** It is the cost of [K16](K16.md). Let monitors a and b commit a finding while c and most witnesses are cut off. Then a is cut off, and b restarts on an older disk beside c and those witnesses.
None of them has a trace of the finding, so they cannot tell this from a history without it, and their complete list omits it. So either the first majority waits, against P2, or the second one does.

**Considered, not built.** The second could list findings as incomplete until every copy agent has reported, since agents keep them. Every recovery beside an absent monitor would then have no complete list while any host is down.
That is far more common than the loss of a monitor and of 13 of 25 witnesses at once.
