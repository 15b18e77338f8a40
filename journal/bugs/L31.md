# L31: Skips in a joined fan-out of 1M records are named after 70 to 90 s

- IDs: L31
- Severity: C
- Status: fixed
- Test: `FanOutAgeTest`

Listed by a model-run review of 04327ffc.

- **Trigger:** A rename reaches 1M joined records under `max_applied`, on a busy machine
- **What happens:** Skips are named after 70 to 90 s in all four runs; the first round is not credited to the ages, cause unknown
- **Promise:** P2
- **State:** Open; not in the manual
- **Evidence:** `journal/joined-views-cells.md`

## Cause and fix

The copy's undo log held 524,288 keys. The benchmark's applier writes that many in 16 s, and the slow first rounds took 22 to 38 s. The index then abandoned its snapshot, so the next round began a new
session in which every gap counted as written. Such a gap gains at most a tenth of `gap_timeout` in a round, and the source forgot since when it had omitted the other keys.

A joined view with a stored watermark now keeps 2,097,152 undo entries, up to 80 MB while no round ends. A snapshot still lists at most 524,288 writes, and narrowing finds the others, so the session lasts.
Other views keep the old limit, since an outage would otherwise double each index; a bulk update there can still lose one round's time.

On four quiet cores the benchmark never reached the limit: before the fix it named all 313 records after 47.0 s, with a slowest round of 8.9 s, and after it in 46.1 s and 5.9 s.
So the cause is shown by the test, in virtual time; the runs of 70 to 90 s were not repeated.
