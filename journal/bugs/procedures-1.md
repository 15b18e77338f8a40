# procedures-1: an upgrade keeps the outdated hashes of a dotted field

- IDs: procedures-1
- Status: fixed
- Test: StoredCheckpointTest.scansCopyAgainIfOnlyItsHashesWereRevised

Found by a model-run test of 5809c129. A wrong document stayed `CAUGHT_UP` after the upgrade from 73584b5f.

**Cause.** The fix of clients-8 changed the copy's hash of every dotted name, but the fingerprint only if `from` has a dot too.

**Fix.** The binding of the copy's index checkpoint has a revision for such projections. Source state and gap tables are kept.

**Cost.** One scan of such a copy at the upgrade.
