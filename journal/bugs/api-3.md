# api-3: recheck exits with 3 for a repaired extra row

- IDs: api-3
- Status: fixed
- Test: FindingCommandsTest.rechecksRepairedExtraRow

Found by a model-run test of 5809c129. It was a regression of the fix of clients-17.

**Cause.** The answer for a key that neither store has carries the problem `no_such_record`, which counted as a failure.

**Fix.** That state counts as correct.

**Cost.** None.
