# record-r10-9: A corrupt row's finding closes as repaired when the source updates its key

- IDs: record-r10-9
- Severity: A
- Status: open, partly fixed
- Test: ReusedKeyTest; the fault case `corrupt-row-under-key-updates`
- Cases: none

Found by a model-run test of 18d487a9.

- **Trigger:** A subscriber has a wrong TOAST value. The source updates the row's key, which does not send that value again
- **What happens:** The finding closes as `repaired`, and a new one lacks the note. Under 30 updates a second there is no finding, and the view is `UNKNOWN` (`unverified`)
- **Promise:** P2, P4: a finding follows the row to its new key
- **Repeats (failed/run; controls passed/run):** 2/2; 1/1
- **Cause:** Read. `GapSuccession` moves only the gaps of absent and extra records

**Fix.** When the gap of a corrupt or absent row ends, `GapSuccession` follows the row's links, and moves the gap to the first later key whose record is corrupt in the same round.

**Cost.** One walk along the row for each such gap that ends, only in a table with updates of keys.

**What remains.** A row that becomes corrupt while its key changes in every round may get no finding. In `ReusedKeyTest`'s property, without the rounds before the first update, the first seed confirmed none in 58 rounds,
although the gap moved in nearly each. The cause was not found. Such a record limits the verified position, so the view is `UNKNOWN`.
