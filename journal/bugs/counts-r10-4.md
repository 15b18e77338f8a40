# counts-r10-4: Without a watermark, a lost row's finding closes as repaired while rows move to keys that others have left

- IDs: counts-r10-4
- Severity: A
- Status: open
- Test: the fault case below
- Cases: `lost-row-moves-without-watermark`

Found by a model-run test of 3d0958bf. 04327ffc has it too. It is a remainder of [record-r10-5](record-r10-5.md).

- **Trigger:** A copy without a watermark has lost one of 8 rows. 20 transactions a second each move one row to a free one of 12 keys
- **What happens:** The finding closes as `repaired`. The view is then mostly `UNKNOWN` (`unverified`), and at times `LAGGING` or `CAUGHT_UP`. No wait passed
- **Promise:** P4: a finding follows its row to the new key
- **Repeats (failed/run; controls passed/run):** 3/3; 1/1 with a watermark, and 1/1 with keys that are never reused
- **Cause:** Not found
