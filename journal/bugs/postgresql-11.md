# postgresql-11: a build of a projection takes a second slot

- IDs: postgresql-11
- Status: open, no fix tried
- Test: the fault case second-slot

Found by a model-run test of 73584b5f. With one slot for the agent, `DROP COLUMN` left a view of whole rows `source_unreachable`.

**Cause.** `ProjectionBuilder` opens a second reader, with its own slot and WAL sender.

**Fix.** None. The manual now states the second slot. A fix would build from a second channel of the existing feed.

**Cost.** None.
