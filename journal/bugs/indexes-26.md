# indexes-26: one explained flip excuses later damage of its file

- IDs: indexes-26
- Status: fixed
- Test: ReplicaTest.findsSecondDamageInFileWhoseFirstIsExplained

Found by a model-run test of 73584b5f. After a repaired flip in a `_source`, a flip in a term of the same file stayed `CAUGHT_UP`.

**Cause.** Explained damage was remembered by the file's name.

**Fix.** It is remembered with the checksum of the content. A changed document explains only a file that holds `_source`, and only new damage. Two flips in one compound file within one pass still count as one.

**Cost.** None.
