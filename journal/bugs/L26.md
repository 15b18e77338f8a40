# L26: `kafka-log` does not check a replica's `.txnindex` files, so damage to them goes unseen

- IDs: L26
- Severity: A
- Status: fixed
- Test: AbortIndexTest, BrokerAbortIndexTest, TransactionTest.statesNoHeadWhileLeadersAbortIndexIsDamaged

Listed by a model-run review of 04327ffc.

- **Trigger:** Older leads with no recorded outcome: `kafka-log` reads no `.txnindex`; two Lucene `.cfs` damages stayed `CAUGHT_UP`; Debezium replays a `TRUNCATE`; one PostgreSQL partition is truncated and reloaded; `restore` is interrupted
- **What happens:** Possibly a false `CAUGHT_UP`, a false `MISSING`, or a refused second restore
- **Promise:** P1, P2
- **Evidence:** "Leads" in `journal/finds/{kafka,indexes,postgresql,procedures}.md`

**A model-run reading of each lead.** No case was run.

| Lead | Outcome |
|---|---|
| An interrupted `restore` | Fixed as [operator-r8-2](operator-r8-2.md) |
| A partition that is truncated and reloaded | Fixed as [tables-r7-14](tables-r7-14.md) |
| Debezium replays a `TRUNCATE` | It then replays every later event too. Until the sink has applied those, it really lacks their rows, so a finding is right |
| Two damaged `.cfs` files | `DamageAttribution` compares deleted documents too, and rightly opens no finding for damage to them alone. The two files are lost, so that is not confirmed |
| `.txnindex` | Fixed, below |

**Fix.** `kafka-log` read only `.log` files, but a `read_committed` consumer drops records by the `.txnindex`, which has no checksum. `AbortIndexCheck` now compares each abort marker that has records with its entry:
the producer, the marker's offset, a first offset that covers the aborted records and no committed one, and a stable offset that hides no other open transaction. The scrub repeats the checksums of the compared entries.
A mismatch makes the replica `UNKNOWN` (`copy_unreadable`) with the file's name, as for a damaged batch.

Equality with a rebuilt index would be wrong: the cleaner removes a transaction's first records and keeps its entry, and drops the entry before the marker. A first offset that reaches back to a committed transaction
is found only for the last 256 producers since the agent's start.

**Cost.** One map update per transactional batch, and 34 bytes read per abort. The checkpoint has version 6. Version 5 still opens, and a replica that has such an index is then scanned once.

**The same mistake in the source.** Its reader trusted the leader's list of aborted transactions, so that damage made it expect aborted records, or lack committed ones. `MarkerCheck` now compares each marker with what was done to its
transaction's batches, at one map update per such batch. A contradiction makes the shard `UNKNOWN` before the next head, and it is read again if a wrong record was delivered. A transaction that spans a hole or an agent's restart is not checked.
