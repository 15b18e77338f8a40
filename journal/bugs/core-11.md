# core-11: on a trimmed log, the finding without keys never closes

- IDs: core-11
- Status: fixed
- Test: GapFloodTest.placesAnOverflowWithoutPositionsInTheRetainedLog

Found by a model-run test of 73584b5f. An intact copy stayed `MISSING` after a flood was repaired.

**Cause.** Records without positions lie in the digest bucket of position 0, so the range began in the trimmed part of
the log, where nothing can be proven.

**Fix.** The range begins no earlier than the retained log, and for such a copy ends at the head.

**Cost.** None.
