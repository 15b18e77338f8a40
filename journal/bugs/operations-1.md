# operations-1: On a trimmed log, a repaired finding never closes after a new projection or seed

- IDs: operations-1
- Status: open, partly fixed
- Test: FindingAdoptionTest, FindingOwnershipTest.closesOnATrimmedLogAfterANewHashSeedOnlyOnceEveryKeyIsRepaired, FindingOwnershipTest.closesAnUnlistedFindingOfATrimmedLogOnlyByTheTableThatHasItsKeys
- Cases: none

Found by a model-run test. The intact copy stayed `MISSING`.

**Cause.** On a trimmed log, a finding closes only by its keys. Only the first one was stored, and the others were lost with the table or the seed.

**Fix.** [A finding owns its keys](../finding-keys.md), with their names, from which a new table derives their IDs.

**What remains.** A finding beyond the limit of listed keys needs its copy agent's file and the same seed. A listed key needs the same seed if it has no name, or one of over 80 characters.
Without them, take two copies: one is repaired, and one still lacks a key that the log no longer names. Both give the same reads, and P4 forbids closing the second.
Removing the view and adding it again archives such a finding.

**Cost.** None.

**Second fix.** Such a finding is no longer `MISSING`, but `UNKNOWN` (`unverified`), since no read supports it; see rebuild-r6-1. It still stays open.
