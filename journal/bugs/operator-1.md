# operator-1: replacing the only monitor, or all monitors, starts a second cluster

- IDs: operator-1
- Status: fixed
- Test: MembershipTest.replacesTheOnlyMonitor

Found by a model-run test of 73584b5f. The manual's way to change a `raft_address` lost every finding ID and note.

**Cause.** An empty log took its members from the file, and they all responded.

**Fix.** The witnesses hold the members and their addresses, and the leader announces them to each configured monitor that has not joined. An empty log waits for those members.

**Cost.** A first start takes 1.5 s longer. New protocol fields. If the former monitors are gone for good, the new ones wait until a backup is restored or the witnesses restart.
