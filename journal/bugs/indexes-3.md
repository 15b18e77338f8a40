# indexes-3: ignore_above is judged by the present mapping

- IDs: indexes-3
- Status: fixed
- Test: MappingTest.judgesLengthByLimitAtTimeOfWrite

Found by a model-run test of 73584b5f. Raising the limit ended a true finding, and lowering it opened a false one.

**Cause.** A changed limit applies only to later writes, and the `exists` probe passes if any element was indexed.

**Fix.** The index is asked: by `exists`, and for values of several lengths by a term query for the longest.

**Cost.** One more search per 250 distinct values of keyword arrays. The checkpoint has version 2, so an agent reads each index once after the upgrade, and judges its documents anew.
