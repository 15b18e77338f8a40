# migrations-4: a file that is half written in a store's options closed a finding, or destroyed a source's state

- IDs: migrations-4
- Status: fixed
- Test: ConfigWatcherTest.delaysHalfWrittenStore

A model-run test rewrote the cluster file in place, and stalled before a copy's `filter` or the source's `format`.

**Cause.** `ConfigWatcher.mayBeIncomplete` compared views and monitors, but no store.

**Fix.** A file that is written in place is also delayed if it lacks any binding of a shard to a store's content, the scope or a source agent.

**Cost.** Such an edit in place takes effect after 10 s. A writer that stalls for longer still cannot be told from an edit.
