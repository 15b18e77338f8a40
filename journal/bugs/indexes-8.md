# indexes-8: the scrub under data_path misses a deleted segment file

- IDs: indexes-8
- Status: fixed
- Test: ReplicaTest.findsLostFileOfLastCommit

Found by a model-run test of 73584b5f. The view stayed `CAUGHT_UP` without `_0.cfs`.

**Cause.** The files came from the directory's listing.

**Fix.** Each pass also reads the last commit with Lucene, which verifies it, and requires its files. An index with a plugin's codec still has only the listing.

**Cost.** The module depends on Lucene, which the distribution already had.
