# Upgrading from the first release

**Problem.** The gap table replaced the trackers whose group IDs the first release (`6105ff6`) stores in its findings, and
the two versions refuse each other's audits. Fixtures show that the old files open. They do not show what a running
cluster does while half of it is new.

**Method.** The [independent check](../testing/independent-check/README.md#upgrades) starts three monitors, two source agents and a
copy agent on the release, and upgrades them under load and dense faults. The review was model-run, by a model that wrote none of
the product. A pass is 15 seeds, three to a machine with 8 cores: PostgreSQL, Kafka and compacted Kafka, each with monitors first, agents
first, a random order, and a restored backup. All copies are PostgreSQL tables.

```sh
independent-check/run.sh /tmp/run-201 --seed 201 --source kafka --upgrade agents-first --duration-seconds 280 \
  --previous-catchup RELEASE/catchup --catchup ./catchup --postgresql-directory .cache/servers/postgresql \
  --kafka-classpath "$PWD/testbed/runner/target/lib/*"
```

| Runs of 15 with this violation | Seeds 100 to 114, at `0746aff` | Seeds 200 to 214, at `719e616` with the fixes |
|---|---|---|
| A finding forgotten, or closed as `repaired` too early | 0 | 0 |
| A verified position too high, or a false finding | 0 | 0 |
| A note lost | 2 | 0 |
| A repaired finding still open after 15 s | 12 | **12** |
| No violation | 0 | 3 |

The second pass inherited 453 open findings, 31 of them ranges and 216 with a note. 262 closed as `repaired` under their
own ID, and 191 as `merged`. One run alone merged 132 single findings.

## Notes were lost on some monitors

With agents first, the first upgraded monitor becomes the leader, because only it reaches the copy agent. It merges the old
findings, and the closure names the heirs of the notes. An old monitor ignores that field, writes a snapshot when it stops,
and starts from that snapshot as a new one. The three monitors then showed different notes on one finding, for good.

The leader now merges nothing while the last response of another monitor came from the first release. Writing the notes as
separate commands was rejected: the old version keeps only the last note of a finding. For the same reason, two notes
that are added to one finding before a monitor's upgrade leave only the second on that monitor.

## Inherited findings close late

A finding whose group the new table lacks was closed only by position: every other key had to be correct through it, or in a
finding. One overdue record kept all later findings of its view-shard open, although they were repaired.

A finding of one key now closes when the result shows that key correct. That did not lower the number of failing runs,
and **the rest is open**. A repaired finding stays listed, in these runs up to 130 s too long, and `explain` can call its record `MISSING`:

- if it is a range, whose keys the first release did not store;
- while an overdue, undecidable or unconfirmed range may contain its key, since a result names only a range's first key;
- while the inferred watermark is below it. The release hands none over, and a stalled applier yields none.

Nearly all cases were in copies without a watermark. The second needs the leader to ask the table for a key.

## What the checker assumed in these runs

The clock stop and the first installation below went beyond the seven exceptions, and are removed. The upgrades have not run since.

- P2's clock stops from the first node's upgrade to the last one's recovery. Replies before that are the release's own.
- The upgrade is a first installation for the history and for the inferred watermark. Damage to a copy without a claim
  that precedes its end may be overdue, or a finding of the release.
- A finding that the release itself merged passes no note on.
- A port that closes during a graceful shutdown does not prove the process down. The first pass reported
  `answer_without_quorum` while a stopping monitor still served Raft.

Six more seeds (500 to 505) at `1d5ac66` kept all 76 findings and their notes. Four of them closed repaired findings late, and none had another violation.
