# clients-21: the loss of one of 256 rows is a duplicate

- IDs: clients-21
- Status: fixed
- Test: GapFloodTest.callsNoLostRowADuplicateWhenTheRowCountWraps

Found by a model-run test of 73584b5f. `explain` said that 255 stored rows were too many for 256.

**Cause.** A fingerprint counts rows modulo 256.

**Fix.** The kind is `corrupt` if the expected count is 0 or the excess is over half the modulus, since a count may then
have wrapped.

**Cost.** None. Fingerprints are unchanged, so the loss of over 128 rows of a record with over 256 can still be called
`duplicate`.
