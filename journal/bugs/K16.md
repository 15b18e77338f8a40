# K16: a confirmed note is lost if no witness saw it, and one disk is old

- IDs: K16
- Status: open, fixed for notes; a finding can still lose its ID
- Test: OperatorRequestTest.confirmsNoNoteThatOneOldDiskCouldLose

Found by a model-run review. It was found by reading.

**Cause.** An entry was confirmed although neither the witnesses nor every member knew of it.

**Fix.** A note gets 200 only once a majority of the witnesses knows its position, or every member has synced it. Findings are still committed without that, because silent witnesses must not hide damage; the agents report a lost one again, under a new ID.

**Cost.** With a monitor and most witnesses down, a note gets 503.
