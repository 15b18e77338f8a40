# operator-15: after a crash, a reverted file is ignored for 60 s

- IDs: operator-15
- Status: fixed
- Test: VerdictTest.revertsAnInventoryOnlyIfAMajorityHasTheConfiguration

Found by a model-run test of 73584b5f. The view was `UNKNOWN` meanwhile.

**Cause.** The replay of a monitor's own log looked like a newer file on a peer.

**Fix.** The delay is removed, because an inventory change already needs a majority with the same file. The test of the delay is replaced by one of that rule.

**Cost.** None.
