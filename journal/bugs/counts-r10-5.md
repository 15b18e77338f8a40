# counts-r10-5: While a subscriber is stopped, a lost row's finding closes as repaired if rows with equal content take each other's keys

- IDs: counts-r10-5
- Severity: A
- Status: open
- Test: the fault case below
- Cases: `lost-equal-row-of-stopped-subscriber`

Found by a model-run test of 3d0958bf. 04327ffc loses these findings even before the stop. It is a remainder of [record-r10-5](record-r10-5.md).

- **Trigger:** A subscriber has lost one of 8 rows that differ only in their keys. 20 transactions a second each move one row to a free one of 12 keys. The subscriber stops for 20 s
- **What happens:** In 3 to 6 of 12 such tables, the finding closes as `repaired` during the stop. A new one lacks the note
- **Promise:** P4, F2
- **Repeats (failed/run; controls passed/run):** 5/5, two of them with a crash of the copy agent; 2/2 with distinct content, and 1/1 without the stop
- **Cause:** Not found. In the three runs that looked after 8 s of the stop, every finding was still open
