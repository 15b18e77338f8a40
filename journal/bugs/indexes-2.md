# indexes-2: a round during a flush turns unrefreshed writes into findings

- IDs: indexes-2
- Status: fixed
- Test: RefreshTest.claimsNoUnlistedWriteThatNestedObjectsOutnumber

Found by a model-run test of 73584b5f. Unrefreshed keys were `absent`.

**Cause.** No API lists a segment while it is written, and merges and nested objects inflated the counts that should have shown its absence.

**Fix.** The last operations must be accounted for: a search has returned the highest sequence number, or searched segments hold as many deleted documents as operations follow it. Inflated counts must also last for 5 s under one commit.

**Cost.** If an idle index ends with a delete, its watermark can be released 5 s later.
