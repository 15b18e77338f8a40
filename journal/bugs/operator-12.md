# operator-12: one outdated file closes a finding after an agent moved

- IDs: operator-12
- Status: fixed
- Test: MembershipTest.leaderWithAnOutdatedAgentAddressClosesNoFinding

Found by a model-run test of 73584b5f. The leader polled the former host, and closed the new copy's finding as `repaired`.

**Cause.** The monitors compared only the owners' names.

**Fix.** The copy agents' addresses are committed once a majority has them, with a new epoch for a moved agent. No monitor takes reports from another address, and a leader with another file hands over.

**Cost.** New fields in batches, snapshots and the peer status. Every monitor must spell an address alike.
