# K19: a merge into over 128 findings leaves some without the notes

- IDs: K19
- Status: fixed
- Test: FindingRuleTest.passesTheNotesToAllOfSeveralHundredHeirs

Found by a model-run review. It was found by reading.

**Cause.** The heirs of one command were capped.

**Fix.** Every finding that may have one of the keys inherits. Merges are spread over batches instead.

**Cost.** A merge can give a finding over 100 notes. None is dropped, and a further note gets 409.
