# indexes-22: a zeroed MANIFEST disables the scrub

- IDs: indexes-22
- Status: fixed
- Test: RecoveryTest.failsScrubOfZeroedManifest

Found by a model-run test of 73584b5f. A later flip in an SST file left the view `CAUGHT_UP`.

**Cause.** The scrub took zeros for the end of the MANIFEST, and so had no file to verify.

**Fix.** Its read must reach the feed's position and digest, or the pass fails.

**Cost.** None.
