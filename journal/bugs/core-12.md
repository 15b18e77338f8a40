# core-12: under scope: retained, a new projection stays UNKNOWN

- IDs: core-12
- Status: fixed
- Test: RetainedScopeTest.auditsANewProjectionFromWhereTheLogThenBegan

Found by a model-run test of 73584b5f. Keys whose entries retention had removed were `undecodable_record` for good.

**Cause.** A backfill left every version that the log had lost undecodable, whatever the scope.

**Fix.** Each projection records where the log began when it was built. Under `scope: retained`, earlier versions are
out of scope, and `scope_from_position` says so.

**Cost.** The position is saved as one more undecodable reason, which earlier releases ignore. A projection that
73584b5f has built stays as it is.
