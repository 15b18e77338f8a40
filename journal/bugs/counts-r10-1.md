# counts-r10-1: A lost row's finding closes as repaired, and the view can stay `CAUGHT_UP`, if one transaction gives the row's key to another row

- IDs: counts-r10-1
- Severity: A
- Status: open
- Test: the fault cases below
- Cases: `lost-row-exchanges-key`, `lost-row-in-shifted-list`, `lost-row-under-shifted-keys`

Found by a model-run test of 3d0958bf. 04327ffc has it too.

- **Trigger:** A subscriber has lost a row. One transaction reorders a list: it exchanges two keys through a free one, or adds 1 to each deferrable key
- **What happens:** The finding closes as `repaired`, and a new one lacks the note. Under 20 shifts a second no finding is open, the view is `CAUGHT_UP`, and 11 or 12 of 15 waits pass with 7 of 8 rows
- **Promise:** P1, P2, P4: the copy must hold the row under one of its keys, and a finding follows it to the new one
- **Repeats (failed/run; controls passed/run):** 2/2, 2/2 and 3/3; 1/1 each. In the controls, no key is left and taken in one transaction
- **Cause:** Read. The history keeps one entry per key and position, so such a key has neither a delete nor an insert, and `KeyLinks.isOldKey` and `isNewKey` link nothing to it
