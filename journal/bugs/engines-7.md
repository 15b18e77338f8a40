# engines-7: a skipped return to a former partition and content is CAUGHT_UP

- IDs: engines-7
- Status: fixed
- Test: SharedCopyVerdictTest.findsSkippedReturnWithFormerContent

Found by a model-run test of a table that several Kafka partitions feed. The table served the other partition's version.

**Cause.** The new entry equalled the overwritten version that its shard was shown, so nothing looked the key up.

**Fix.** Source agents list unchanged rewrites together with deletes.

**Cost.** 16 bytes of traffic per unchanged rewrite.
