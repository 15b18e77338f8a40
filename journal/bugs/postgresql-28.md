# postgresql-28: a source agent resumes on a server that was restored from a backup

- IDs: postgresql-28
- Status: fixed
- Test: DurableSlotTest.statesNoHeadFromLostCommitsAfterRestore

A lead of a model-run test of 73584b5f, shown only by the test named here. If the restored server had written past the resume point, the agent stated heads for rows that the table no longer had, until its scrub ended.

**Cause.** A cold backup keeps the system ID, the timeline and the slot, so the resume point seemed to fit.

**Fix.** The resume token names the last commit on the table. The feed starts at the confirmed position of the slot, and the commits that it skips must end with that one; otherwise a snapshot follows.

**Cost.** The resume token has new trailing fields.
