# core-24: in a selective view, a skipped run is one finding per record

- IDs: core-24
- Status: fixed
- Test: GapFloodTest.groupsASkippedRunOfASelectiveView

Found by a model-run test of 73584b5f. A filter that selects one entry in 100 gave 50 findings for one run.

**Cause.** The search for the previous entry stopped after 64.

**Fix.** It passes up to 65,536 entries that change nothing in the view; only overwritten ones, which need a lookup,
stay limited to 64.

**Cost.** A longer scan of the history per gap in a selective view.
