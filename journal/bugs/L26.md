# L26: `kafka-log` does not check a replica's `.txnindex` files, so damage to them goes unseen

- IDs: L26
- Severity: A
- Status: open, partly fixed
- Test: none yet

Listed by a model-run review of 04327ffc.

- **Trigger:** Older leads with no recorded outcome: `kafka-log` reads no `.txnindex`; two Lucene `.cfs` damages stayed `CAUGHT_UP`; Debezium replays a `TRUNCATE`; one PostgreSQL partition is truncated and reloaded; `restore` is interrupted
- **What happens:** Possibly a false `CAUGHT_UP`, a false `MISSING`, or a refused second restore
- **Promise:** P1, P2
- **State:** Leads, of about 75; two others that were checked are fixed
- **Evidence:** "Leads" in `journal/finds/{kafka,indexes,postgresql,procedures}.md`

**A model-run reading of each lead.** No case was run.

| Lead | Outcome |
|---|---|
| An interrupted `restore` | Fixed as [operator-r8-2](operator-r8-2.md) |
| A partition that is truncated and reloaded | Fixed as [tables-r7-14](tables-r7-14.md) |
| Debezium replays a `TRUNCATE` | It then replays every later event too. Until the sink has applied those, it really lacks their rows, so a finding is right |
| Two damaged `.cfs` files | `DamageAttribution` compares deleted documents too, and rightly opens no finding for damage to them alone. The two files are lost, so that is not confirmed |
| `.txnindex` | **Open.** `kafka-log` reads only `.log` files. A broker with a damaged index can serve aborted records to a `read_committed` consumer, while its replica is `CAUGHT_UP`. The scrub would have to compare the index with the segment's abort markers |
