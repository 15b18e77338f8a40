# Judging a joined record by its cells

**Problem.** A joined record is built from several rows, and most appliers read them at different moments. The record that they write may
never have existed in the source. Comparing it with the versions of a derived log gave false findings in 188 of 720 runs of a Python model.
Excusing every record with a pending change would let one busy tag hide a revoked grant for ever.

**Decision.** The digests stay as they are. For a record that differs, the source agent asks the copy agent for its cells and judges each alone. A cell is
correct through a position if the join yields it with every row read as of that position or later. All tests and reviews here are model-run.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| The fingerprint | The mixed sum of the cells, with the cells kept beside it | Cells as records of the digest: 13 entries per record in the index, the history and the narrowing, for what only differing records need |
| Where the cells come from | The copy agent keeps them: about 176 bytes for 13 cells, calculated | Reading the store during a round: the answer would not belong to the round's snapshot |
| A join key that has changed | Any content beneath the moved row is excused until the watermark passes the move | Enumerating the rows of any age that an applier may have left there: the history has dropped them |
| The age of a gap | One position that nothing explains. The age is limited to the time for which the watermark has claimed it | One timer per cell: unbounded state in the gap table, its file and its backup. Restarting on each write: a busy cell hides a wrong one |
| Counts | The range of totals, stepped along the changed rows | Subsets of the pending rows, which are exponential |
| A join with one field | Each value is a cell, and their sum is tried as one cell too | Deciding from the declaration, which does not tell a lookup from a collection |
| Too many combinations | Undecidable above 4,096. The search starts at the watermark and goes back in steps | Always searching the whole history: one busy row reaches the limit |

## Confirming under a contiguous watermark

The model waited for `gap_timeout` under every watermark. With that wait removed for a contiguous one, 3,600 seeds gave no false finding and no false
verified position, and 1,075 findings named all 435 lasting faults.

The model's writes are atomic, and real ones of several rows are not. A plain view waits while the key has a later write. That test fails for joins: a
write that changes no projected field is not in the derived log, yet an applier may delete and insert the record's rows for it. So a gap notes the source's head
at the copy's last write of the record, and is confirmed at a second read once the watermark has passed that head.

| Directed simulation | Finding after |
|---|---|
| A skipped revocation, `contiguous` | Under 5 s |
| A skipped rename in a record that is rewritten all the time, `max_applied` | 44 to 50 s, for a `gap_timeout` of 45 s |

## What the simulation found

The simulation runs the product's classes against an oracle that keeps whole states of the database. Offsets are from seed 1,000,000,000.

| Offset | Wrong answer | Fix |
|---|---|---|
| 8, 9 | A parallel applier leaves a row without the root's fields while a record comes or goes: a false finding | A change of the record's presence excuses such a row |
| 1321, 2796 | After a hole in the history, a newer unknown version kept the old one's age | New content at the floor may have moved forward |
| 5612 | Without a watermark, a finding about a count never closed | It closes when nothing is pending |
| 6392, 200598, 201645 | Corrupt content was dated above the watermark, or at a position that its cells were correct through | It takes the first unexplained position |
| 100124 | Without a watermark, a record that had been late for 52 s was confirmed by one read of a half-done write | Lag does not count towards damage |
| 307541, 313998 | A record that lacked two entries left its finding when the first arrived, and waited for `gap_timeout` again | The new gap inherits the age |
| 318711 | A folder was inserted, and a parallel applier had counted two of its three documents for over `gap_timeout`: a false finding | A move that arrives excuses a cell too, not only one that departs |
| 516584 | A copy agent lost its disk while a record moved between two versions from before the history. The restored age gave a false finding | New content at the floor limits the age to the claim that this agent has seen |
| 507117 | None for users: the finding and its cause were true. Rows that were written after the record's deletion let the oracle explain it, and they add no derived entry that would renew the judgement | In the checker; [see below](#two-seeds-that-stayed-open) |
| 303785, 406363 | Without a watermark, the copy happened to be correct while one table's stream stalled. That stream's old rows, or its removal of the record, then looked like damage | Content that keeps changing is progress; [see below](#two-seeds-that-stayed-open) |
| 577, 1322, 5155, 5536 | None. The oracle used states beyond the round's head, or the models of peers and of replays were wrong | In the simulation |

One wrong guess of mine: any change of an element excused the other fields of its stored row. A role that kept changing then hid a wrong title. Only a removal excuses them now.

The last 20,000 seeds, from offset 500,000, gave 8,162 findings and two failures, 507117 and 516584, in 15 minutes on four shared cores.
The 20,000 before them gave four. Each batch has found something new, so more probably remain at about one seed in 10,000.

## Two seeds that stayed open

**507117.** The applier skipped entry 66, which took a document's last tag. The document was deleted at 117. At 138 a tag was written for the deleted document, which with its old
row yields the stored record by chance. So by the definition, at head 269, the record is correct through 66 and lacks 81. The product had judged it before 138, and named 66.

| Option | Result |
|---|---|
| Renew the judgement: derived entries for a group's former parents too | Every write to a group fans out to its former members. The finding would name 81, which the applier did not skip |
| The oracle uses only the rows from before the record was written | It would no longer notice a product that ignores a source which returns to the stored content |
| **Chosen:** the checker also accepts a finding that names an entry which the fault injector skipped for that key, if the record was incorrect through it when written, and still is through the watermark | It accepts one more kind of answer, which is true by the injected fault itself |

[joins-r6-2](bugs/joins-r6-2.md) later renewed such judgements, and removed that allowance.

**303785.** One table's stream was 135 s late, and had no effect on any record for 75 s. The verified position followed the head, and the history was dropped. Then the stream's old rows arrived.

| Option | Result |
|---|---|
| Evidence of progress per table | The late rows belonged to a folder without documents, so no write of the copy could have shown the stall. An idle table would never have evidence |
| Without a watermark, all unexplained content is `record_overdue` | Sound, but no damage to a joined view would be a finding after its first five minutes |
| Keep the history to its size limit | It moves the boundary, and every restart replays all of it |
| **Chosen first:** without a watermark, each new unexplained content restarts the age | It fixes this seed. I had guessed that a late version would hardly rest for `gap_timeout`, but seed 715217 did so within 8,000 new ones |
| **Chosen too:** unexplained content is `record_overdue` if the record's version at the floor is newer than the join's snapshot | Any version that a stream can write has reached the record as a derived entry, so this is exact while the agent runs. Damage to unchanged records stays a finding |

A restart joins the tables as of the floor, and forgets which records had changed before. Saving that bit would need the derived log in checkpoints. So what remains is a version from before
a source agent's restart that rests for `gap_timeout`; [K21](bugs/K21.md) shows why that equals damage.

## The cause of a count

The finding of a count already had a position: the last entry before which the count was right. An applier that queries again repairs a count with any later change, so that entry is the skipped one.
For one that adds, any earlier row of the group may be. Naming the row only when it is the sole candidate would name none in a busy group. So the cause always names it, with the
change `increment` or `decrement`, whose text says "or an earlier row".

## A rename that reaches a million records

`catchup testbed bench fan-out` runs both sides on one thread. Each record has 10 tags. The watermark claims the rename at once, the applier needs 30 s,
and it skips 313 records. This is the worst case: every pending record is a gap. Under a contiguous watermark none is.

With a load average of 100 on 32 cores, the finding opened after 46 s with the right cause, and had all 313 keys after 59 s and 64 s in two runs, against a target of 50 s. The slowest rounds took 6 s and 11 s.

Judging cells is 6% to 10% of the samples, since records that share a row share its enumeration, a round judges at most 32,768, and a judgement is kept until the record's
next derived entry. The rest is what any [flood](floods.md) costs: cache misses in the indexes and the gap table, and page faults. A reply carries at most 262,144 new states, so
the last gaps open some rounds late, and age from then. Dating a gap from the watermark's claim would need the time of the record's last write, which the copy agent does not keep. The source agent does know since when it has left a key
with unchanged content out of its replies, so it now states that time with the key, and the gap starts at that age. `FanOutAgeTest` shows it in virtual time: 266,144 pending keys, all skipped ones named at 46 s.

**The benchmark does not show that gain, and the target is still missed.** With this change and the parking of pending keys, four runs at a load of 116 to 450 took 70, 71, 82 and 90 s. Their slowest rounds took 22 to 38 s, and each
total is that round plus 47 to 52 s. In the one traced run, that was the first round. Its 80 skipped keys were named 45 s after its end, and the other 233 five seconds later. So its duration was not credited to the ages,
and I had not found why; [L31](bugs/L31.md) has the cause, and a run on quiet cores.

## Not done

- A count that is off cannot always be seen while as many rows are pending: see [busy counts](busy-counts.md).
- The simulation has one shard. Copies whose records do not name their shards pass their cells on, and have only `ShardedJoinTest`.
- `BlockStore` grows by copying, so the copy agent briefly needs its old and its new size.
