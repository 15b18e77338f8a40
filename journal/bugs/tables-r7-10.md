# tables-r7-10: The finding of a repaired count stays open while its group keeps getting rows

- IDs: tables-r7-10
- Severity: C
- Status: fixed
- Test: `BusyCountTest.closesFindingOfBusyCountOnlyOnceItIsExactAtTheWatermark`
- Cases: none

Found by a model-run test of 04327ffc.

- **Trigger:** A count with a finding is recounted while its group keeps getting rows
- **What happens:** Exact at every watermark, but `MISSING` until the writes pause
- **Promise:** F3
- **Repeats:** 3/3; 2/2
- **Cause:** `JoinedGapRule.java:113` requires that nothing is pending

**Fix.** The finding also closes once most samples of about half a `gap_timeout` show [the count exact at the watermark](../busy-counts.md). One such read is not enough:
a count that is one too low is exact whenever its applier is one row ahead. That file has the cost.
