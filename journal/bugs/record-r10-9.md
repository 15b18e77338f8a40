# record-r10-9: A corrupt row's finding closes as repaired when the source updates its key

- IDs: record-r10-9
- Severity: A
- Status: open
- Test: none yet
- Cases: `corrupt-row-under-key-updates`

Found by a model-run test of 18d487a9.

- **Trigger:** A subscriber has a wrong TOAST value. The source updates the row's key, which does not send that value again
- **What happens:** The finding closes as `repaired`, and a new one lacks the note. Under 30 updates a second there is no finding, and the view is `UNKNOWN` (`unverified`)
- **Promise:** P2, P4: a finding follows the row to its new key
- **Repeats (failed/run; controls passed/run):** 2/2; 1/1
- **Cause:** Read. `GapSuccession` moves only the gaps of absent and extra records
