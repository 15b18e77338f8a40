# api-4: nearest rounds once where PostgreSQL rounds twice

- IDs: api-4
- Status: fixed
- Test: ValueEqualityTest.roundsTieAsDeclared

Found by a model-run test of 5809c129. 7 of 20,000 intact rows were `corrupt`.

**Cause.** PostgreSQL's parser rounds to microseconds, and the column then rounds that.

**Fix.** `nearest` does the same.

**Cost.** None beyond that of clients-6, which is in the same release.
