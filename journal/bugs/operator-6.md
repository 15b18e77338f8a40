# operator-6: a half-written projection closes a finding as repaired

- IDs: operator-6
- Status: fixed
- Test: ConfigWatcherTest.ignoresHalfWrittenProjection

Found by a model-run test of 73584b5f. The view was `CAUGHT_UP` with a corrupt field.

**Cause.** Only the removal of a view-shard was delayed.

**Fix.** A file that is written in place also waits if it is a prefix of the applied one, changes a projection or the seed, or removes a monitor.

**Cost.** Such a change takes 10 s unless the file is renamed into place.
