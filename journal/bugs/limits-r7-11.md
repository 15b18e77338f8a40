# limits-r7-11: A backfill of a published but unaudited table delays all verdicts and findings by minutes

- IDs: limits-r7-11
- Severity: C
- Status: open
- Test: its cases, which are expected to fail
- Cases: `backfill-of-unaudited-table`

Found by a model-run test of 04327ffc.

- **Trigger:** 15M rows are inserted into a table that is published (`FOR ALL TABLES`), but not audited
- **What happens:** The audited table is `source_agent_behind` for 2 minutes, and its lost row is named after 99 s. The source agent spent 75 s of CPU time on rows that it discards. A backfill of 3M audited rows delayed another table's finding by 40 s
- **Promise:** P2
- **Repeats:** 3/3; 2/2
- **Cause:** `FeedRouter.java:101`: a shared slot spools and replays the changes of every published table, on the thread that reads all heads. Read

**Not fixed; the cause above is the smaller part.** In a model-run repeat, the agent had read 62% after 60 s. Of 12 stack samples, 10 were in the socket's read and 2 in the spool.
So the WAL sender, which sends each row by itself, probably sets the pace, and dropping rows before the spool would not reach 60 s.

**The limit is the server's.** In one model-run measurement, `pg_recvlogical` read a backfill of 5M rows into `/dev/null` in 38 s under `FOR ALL TABLES`, and in 4 s under a publication of the other table alone.
So no client reaches the case's head in 60 s on that machine, and the case has no narrower publication with all four operations. The agent may not create one.

Named tables already take the narrowest publication, and the manual now gives that remedy. A wildcard prefers one that will have later tables too; that was not changed.
