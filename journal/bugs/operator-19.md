# operator-19: a monitor whose stored members lack itself cannot start

- IDs: operator-19
- Status: fixed
- Test: MembershipTest.addsARemovedMonitorAgainWithItsDisk

Found by a model-run test of 73584b5f. It exited after a crash while joining, or when it was added again.

**Cause.** Ratis never starts such a replica.

**Fix.** Its log is moved to `raft.diverged/`, and it joins with an empty one.

**Cost.** None.
