# K38: an upgrade from 6105ff6 pauses audits, and moves or keeps inherited findings

- IDs: K38, K34, K39
- Status: open, assessed; needs the protocol and checkpoints of 6105ff6
- Test: fault case manual/upgrade-from-first-release

Found by model-run upgrade tests. Audits stopped for 40 to 100 s.

**Cause.** The agents of 6105ff6 have another protocol, and no checkpoint that later releases can read. A finding of that release has no key list, and only a read may close it.

**Fix.** None. The fault case shows that findings and notes survive that upgrade and the way back, with a PostgreSQL source; it checks no positions.

**Cost.** None.
