# postgresql-26: a slot stays durable without a server limit

- IDs: postgresql-26
- Status: fixed
- Test: DurableSlotTest.replacesSlotWhenTheServerStopsBoundingIt

Found by a model-run test of 73584b5f. After `max_slot_wal_keep_size = -1` and a reload, nothing bounded the slot of a stopped agent.

**Cause.** The setting was read once for each session.

**Fix.** It is read every 2 s, and a temporary slot replaces a durable one that has lost its bound.

**Cost.** One more query every 2 s.
