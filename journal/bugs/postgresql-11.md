# postgresql-11: a build of a projection took a second slot

- IDs: postgresql-11
- Status: fixed
- Test: BackfillTest.rebuildsProjectionWithoutFreeSlot

Found by a model-run test of 73584b5f. With one slot for the agent, `DROP COLUMN` left a view of whole rows `source_unreachable`.

**Cause.** `ProjectionBuilder` opened a second reader, with its own slot and WAL sender.

**Fix.** It opens a `BackfillReader`, which scans the table and takes the changes from a second channel of the agent's feed. The two readers take turns on the session.

**Cost.** During a build, a read of the source's head can wait for one step of the scan, about half a second. One new SPI method with a default.
