# K82: the independent check's tolerances can hide a late finding

- IDs: K82
- Status: open, one tolerance was measured; none was removed
- Test: none: the checker runs only on a recorded run

Found by a model-run review.

**Cause.** These tolerances remain:

- P2's clock stops for 8 s after each outage (`RECOVERY_SECONDS`).
- An inferred watermark may trail by 100 entries (`MAX_TRAILING_ENTRY_COUNT`).
- After the loss of every disk, a finding may be absent for 60 s. That is exception 7.

Seed 712's `stale_answer` is still unexplained.

**Tried.** With the clock stopped for only 2 s, [seeds 3001 to 3003](K83.md) have no violation either, so the first
tolerance hid no longer delay there. Lowering the constant itself to 2 s gives 11,811 violations in seed 3002. It also bounds
when a source agent took its snapshot, so the two uses need separate constants first.
