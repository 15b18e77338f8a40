# core-10: a long round_interval could leave a view without a verdict

- IDs: core-10
- Status: fixed
- Test: ReloadTest.readsSourceEverySecondWithLongRoundInterval

Found by a model-run test of 73584b5f. With 10 s, a view stayed `source_agent_behind`, depending on its phase.

**Cause.** The source was read every half interval, but rounds and lookups wait a fixed 3 s for a head.

**Fix.** The source is read at least once a second.

**Cost.** With a `round_interval` above 2 s, the source is polled more often than before, though less than by default.
