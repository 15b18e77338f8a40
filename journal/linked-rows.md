# A row keeps its identity when an update changes its key

## Problem

An update of a key, and every update in a table without one, is a delete and an insert. The absence of each key was excused by its own later
delete, so a lost row that was updated faster than the rounds ran was never a gap ([clients-r7-9](bugs/clients-r7-9.md)). Lost equal rows did the
same under inserts, since each insert gave the copy the ordinal that it had lacked.

## Design

- A reader announces such an update (`beginKeyUpdate`), and both entries get one flag in the history. `KeyLinks` pairs them: neighbours first,
  then the rest of the transaction in order, since the history keeps one entry per key and position.
- `LinkedRows` follows an absent key forward and back. If the copy holds none of the row's keys, and no real delete ends it, the key is valid only
  until the row's insert.
- `GapSuccession` reports when that absence passes to another key, and `GapMover` hands over the gap with its age and its finding. So a finding
  always names the key that `repair` needs. A finding that a restarted copy agent adopts moves too, unless the new key has one of its own by then.
- While an update of the row is above the watermark, an applier may have stopped between its delete and its insert. Such a gap
  (`PENDING_KEY_UPDATE`) stops one step short of `gap_timeout`, and takes that step only in rounds in which it moves.
- Equal rows are matched by their hash. A new absent ordinal inherits the gap and the `validUntil` of one that has ended. If fewer are absent than
  before, the ages restart, and only findings follow.

## Options

| Option | Why not |
|---|---|
| Infer a link from a delete and an insert in one transaction | It needs no new format. But a table that is emptied and refilled in one transaction would be `MISSING` in a sink that takes a minute to apply it |
| A row ID in the key index | Two agents that took their snapshots at different times would disagree about it |
| Keep the gap at the row's first key | The link leaves the history after five minutes, and the next failover would close the finding |
| An entry for each write within a transaction, so that the halves are always neighbours | An intermediate version would count as valid, and an absence with it |
| A word per entry for the link | 12% more history, and a migration. The flag uses a spare bit, so earlier checkpoints are valid as they are |
| In `verify`, balance the vanished keys of the source against those of the copy | Ordinary deletes in flight would hide a lost row |

`LinkedRowTest` models healthy trailing copies with equal rows and repeated updates in one transaction. It showed that a key must be looked up by
the cursor's entry, not by its position, while the cursor is inside a transaction. It also showed that a lost row moves no inferred watermark,
so the cursor now follows such a row to the head.

## Cost and limits

- A table without such updates pays one test of a field per absent key. Otherwise each absent key costs a walk along its row, of at most 16,384 versions.
- A finding of a busy lost row changes its key, and so is committed again, in each round.
- `verify` audits a whole table against the log if a differing row has vanished before the copy showed it, or if the number of equal rows was changing.
  That needs the privileges of its third step.
- A deferrable key has links only for the net updates of a transaction ([record-r10-8](bugs/record-r10-8.md)). A Kafka topic has none.
- Checkpoints are version 9. Evaluations and the standby's feed have one more field each.

## Equal rows need an exact position

The rules above left a count correct if the source had it anywhere between the watermark and the head ([verdicts-r8-3](bugs/verdicts-r8-3.md)).
Under inserts, "one row too many at 100" and "correct at 101" are the same rows, so no rule over rows and a lower bound can tell them apart.

- A reader states `ExactPosition` for a table without a key. A subscriber's feed names each transaction's position in the source, and a standby's is the source's.
  A transaction that the feed streams has no such position, so the statement is withdrawn until the next one.
- A key that differs there is incorrect, whatever later version it equals. Nothing is in flight, so the second read confirms it.
- Its `validUntil` never rises while some gap continues it. The source's count passes the copy's all the time, and that is no progress.
- `GapSuccession` pairs the gaps that end with those that begin, for a surplus as for a deficit. It pairs them by content, since the source has no name for an extra row.
- `verify` has no feed. It takes its snapshot while the apply worker has no transaction ID, and keeps it if `received_lsn` has not moved. Both are public.
- Its first step compares two snapshots of different ages, which can be equal by chance. `EqualRowCheck` therefore reads the repeated rows again, before and after the copy has passed the head.

| Option | Why not |
|---|---|
| The watermark, read again after the snapshot, as an upper bound | A busy worker reports late, and a slot later, so it is no upper bound. An interval also hides a difference that is smaller than the writes in it |
| Use any subscription's positions, and check them against the history | Those of a cascade are another server's, and can hit an entry by chance. The declared watermark or slot says whose they are |
| One record for each value, with the count in its fingerprint | It changes every stored key, and a rising count would still look like progress |
| Apply the exact position to tables with a key | A repair or a preload may rightly write a row ahead of the applier |
| In `verify`, lock the copy's table for an instant | It needs a write privilege, and stalls the applier |
| In `verify`, audit every table with equal rows against the log | A table at rest would need a slot and a publication |

**Wrong guesses.** Pairing only new gaps lost a finding when a restarted copy agent had an older backup, whose key had become incorrect again; the property test found it.
The simulation found a copy behind the source's snapshot that was verified through it by later versions. It also showed that a deficit passes to another value
when the copy runs out of the first (7 of 1,200 seeds), and that a parked pending key hid the loss of its row under an earlier key (2 of 5,000).

**Cost.** A table with a key pays one test of a flag for each deviation. While the source is written, `verify` reads a table with equal rows three more times, and needs its third step if those rows change.
`TableRequestProto` has one more field.

**Limits.** A subscriber's position is known from its first transaction after the agent's start. `RepeatedRows` may miss a row that occurs twice, millions of rows apart.
[The review of `KeylessChecker`](test-review-keyless.md) has the rules for a new snapshot.

## Rows that take each other's keys

`LinkedRows` had asked only whether the copy has any record under another key of the row. In a list that is reordered, it has another row's ([record-r10-5](bugs/record-r10-5.md)).

- A record stands for a row only if it has the content of one of that row's versions under that key. A key whose record is a later row's is checked like an absent one.
- Rows may have equal content, so rows and records are matched, by augmenting paths. The matching holds until the cursor or a record changes.
- Rows that are ahead of the cursor are matched first. If no path exists, the key is valid only until the latest insert of a row on the way.
- A gap follows its row from the position at which it was reported, since its key may have another row by now. Among equal rows the absence has no identity,
  so a finding may pass to any absent row that competes with its own.

**Wrong guesses,** each shown by the property in `ReusedKeyTest`. A search for each key by itself let two rows use one free record, and verified past the loss. So did a gap that was parked
while it relied on another key's record. A row that took a record under an earlier key displaced one that was ahead, which gave two findings for one loss. Offering a finding only to new gaps closed it.

**Cost.** A table without such updates pays one store per write. With them, a record that is ahead of the cursor costs one more walk of its key's versions, and a search ends after 16,384 versions.
A search that ends there proves no repair, but does not limit the verified position. With equal content, a gap's age may restart while the absence passes between rows.
