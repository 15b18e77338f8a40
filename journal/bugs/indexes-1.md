# indexes-1: a shrunk index has false absent findings

- IDs: indexes-1
- Status: fixed
- Test: IndexChangeTest.readsShrunkIndexWhoseDocumentsShareSequenceNumbers

Found by a model-run test of 73584b5f. 45 of 200 intact documents were `absent`.

**Cause.** The reader took `_seq_no` for unique, but a shrink joins shards and keeps their numbers.

**Fix.** The table holds any number of rows for one sequence number, and no listing or page separates them.

**Cost.** None.
