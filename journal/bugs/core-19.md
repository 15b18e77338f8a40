# core-19: correcting a source option turns an unmatched finding into MISSING

- IDs: core-19
- Status: fixed
- Test: RetainedScopeTest.reportsNoLossOfTrimmedKeysThatDifferedUnderAWrongOption

Found by a model-run test of 73584b5f. An intact copy was `MISSING` after its `format` was corrected.

**Cause.** Gaps that were confirmed under the wrong option became loss at the first match.

**Fix.** Each gap records whether it was read before the first match. Its group stays `unmatched` until a key is read
incorrect again.

**Cost.** The row format of a gap table is 2. Both releases read both formats.
