# postgresql-9: agents abandon durable slots

- IDs: postgresql-9, operator-14, tools-3, K60
- Status: fixed
- Test: SlotCleanupTest.dropsOwnSlotOfFormerTableNameButNotThatOfAnotherCluster

Found by a model-run test of 73584b5f. A slot retained WAL beyond `max_retained_wal_mib` after a switchover, a change of `table`, a second table, a new assignment or the removal of an agent, and during a pause. `release-agent` did not find it.

**Cause.** Only a session that read the feed applied the limit, to one name on one host.

**Fix.** Every 10 s, in any state of its readers, an agent checks its slot on every host of `url` and `standby_url`. It drops an idle one that exceeds the limit, lies on a former primary, or is in use on another host. It records the system ID and the name of each slot in its data directory, and drops a recorded slot that its configuration no longer uses. Running source agents drop the slots of an agent that a reload removes. `release-agent` asks every host, and reads that record if it is on the same machine.

A name is never guessed: two clusters of one name that audit different tables have slots that differ only in their hash. So a slot that 73584b5f abandoned, or whose record is lost, is only listed by `check-config --sample`.

**Cost.** Two short connections every 10 s for each server, and one for each further host. A new directory `source-resources`, and two SPI methods with defaults.
