# remainder-r8-13: A `numeric` key without a scale is compared as text if any copy of the source is not a table, so a table with another scale is `UNKNOWN`

- IDs: remainder-r8-13
- Severity: C
- Status: open, partly fixed
- Test: UnreadKeyTest.blamesNoCopyWhoseColumnSpellsUnscaledKeyOtherwise; UnreadKeyTest.comparesUnscaledKeyByValue (expected to fail)

Known by reading; it remains of [clients-r7-13](clients-r7-13.md) and [writes-r8-3](writes-r8-3.md).

**Partial fix.** The intact copy was `MISSING` (severity B). Its key, such as `10.50` for the source's `10.5`, is one that the source agent has [never read](unlogged-insert-1.md), so the agent now asks the source for its own
spelling (`KeySpellingCheck`). If only zeros differ, the view is `UNKNOWN` (`configuration_mismatch`), with both spellings and the remedy. Absent records of such a table wait for that answer too.
A copy whose scale fits every key is audited as before. The same holds for a key of type `numeric[]`, in any cluster.

**What remains.** The comparison by value. A shard has one index of keys for all views, and a store without types has the source's text as its ID.

| Option | Why it was not built |
|---|---|
| Refuse each table copy with a scale | It would end set-ups that work, in which the source always writes that scale |
| The other stores drop the zeros too | They are scanned before the source's types are known, and a finding would name an ID that they do not have |
| Two entries for such a row, each visible in some projections | It would work, but changes joins, updates of keys, backfills and lookups |
