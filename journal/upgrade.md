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

The first attempt closed a finding of one key when the result's groups showed that key correct. That did not lower the number of
failing runs: a result names only the first key of a range, and says nothing above an inferred watermark. It is removed.

Monitors now send each such finding of one key to its owner, and the gap table **adopts** it, with the finding's group ID. It is then
an ordinary restored gap: the source agent evaluates its key in every round, whatever the watermark. The same applies after a move
or a lost disk. The agent first checks that the key's name hashes to its ID, because under another `hash_seed` the old ID
names no record on either side, which reads as repaired.

| Seed, source, order | Inherited: single, range | Closed late once all nodes were new |
|---|---|---|
| 200, PostgreSQL, monitors first, before | 54, 0 | 14 findings, up to 98 s |
| 201, Kafka, agents first, before | 8, 6 | Single findings and ranges, up to 58 s |
| 202, PostgreSQL, monitors first | 134, 0 | None |
| 203, Kafka, agents first | 6, 4 | Ranges only, up to 37 s |
| 204, compacted Kafka, backup | 15, 3 | Ranges only, up to 62 s after the repair |

**A range still closes by position**, because the first release stored only its first key. It waits until every key that is incorrect
below its end is in a finding, which takes `gap_timeout`, or the repair of an overdue record. Excluding the keys whose position is
below the range was rejected: a snapshot dates a PostgreSQL row differently on each source agent, which is how the first release closed unrepaired findings.

These runs had no excuse for the upgrade, and shared their cores with builds. No inherited finding or note was lost. All five fail:

- Audits stop for 40 to 100 s while the versions differ. The checker counts that time, as `gap_not_reported` and `not_closed`.
- The new history starts at a snapshot, and the inferred watermark at -1: `false_undecidable_key`, `false_overdue_record`, and in
  seed 202 `wrong_position`. That seed also has `finding_forgotten` for two keys, while a range at the snapshot's position stayed open.
- A finding that the release opened for a late record in a copy without a watermark stays open, as P4 demands: `finding_without_claim`.

Seed 205 (Kafka, random order) then found a fault that adoption had made likely. The leader records an adopted group as unconfirmed. An old monitor
dropped that status from its snapshot, and could not start once it was upgraded. An empty status now reads as unconfirmed. That run also kept two ranges
in a copy without a watermark for 160 s after their repair, and said `LAGGING` for 1 s just after the first inferred watermark, with a gap not yet listed.
With the fix, that seed started every monitor and kept all 13 findings; its other violations recurred.

## What the checker assumed in the first two passes

The clock stop and the first installation below went beyond the seven exceptions, and are removed.

- P2's clock stops from the first node's upgrade to the last one's recovery. Replies before that are the release's own.
- The upgrade is a first installation for the history and for the inferred watermark. Damage to a copy without a claim
  that precedes its end may be overdue, or a finding of the release.
- A finding that the release itself merged passes no note on.
- A port that closes during a graceful shutdown does not prove the process down. The first pass reported
  `answer_without_quorum` while a stopping monitor still served Raft.

Six more seeds (500 to 505) at `1d5ac66` kept all 76 findings and their notes. Four of them closed repaired findings late, and none had another violation.
