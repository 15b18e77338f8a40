# network-2: writes during an outage never move the inferred watermark

- IDs: network-2
- Status: fixed
- Test: UnclaimedCopyTest.passesASkipAmongWritesThatOnlyARescanShows

Found by a model-run test of 73584b5f. Under `watermark: inferred`, a skip stayed `LAGGING`.

**Cause.** A rescan or a restart reports no writes.

**Fix.** If the copy is then idle, the new versions that it holds count as
writes, once.

**Cost.** One new protocol field, which older agents ignore. A bulk repair during the outage can mislead the inference as an observed one can (K22). One scan of up to 4,096 history entries per session.
