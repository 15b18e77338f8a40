# operator-r10-4: A rolling upgrade stalls at the first source agent if a copy lags in a table that the new release scans again

- IDs: operator-r10-4
- Severity: E
- Status: fixed
- Test: HistoryComparisonTest.waitsForNoPeerWhoseHistoryConflictsUntilItMeetsAnotherHole, SharedShardTest
- Cases: `rolling-upgrade-of-rescanned-table`

Found by a model-run upgrade from 04327ffc to 18d487a9, once with PostgreSQL (a `numeric` key, a table without a key) and once with MySQL (`JSON`, an `ENUM` with an emoji). It breaks step 4 of
"Upgrading catchup", which waits until the agent has "no problem of its own". After 90 s, it still had "yet to fetch history from source agent s1". That ends once s1 is upgraded too.

**Cause, by its log.** The agent has fetched the peer's history, which "does not continue" its own, since the keys or hashes differ. `HistoryComparison.findDonor` still names that peer.

**Fix.** A peer whose fetched history has another form or other records is no problem of this agent, until either takes a new snapshot. A transfer that fails for another reason still is one, and both are repeated as before.

**Cost.** After such a failure, the records are compared a second time.
