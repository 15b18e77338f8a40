# What compaction excuses

**Problem.** The design excuses only a superseded version that a replica of the log really lacks, and never a removed tombstone. The testbed's
checker excused by an entry's age. The product and all checkers excused a tombstone that a later insert supersedes. An earlier attempt changed only
the checkers, and `compaction.yaml` gave 75 violations.

**Changes.**

| Part | Now |
|---|---|
| Product | The version at the watermark is not excused if it is a delete. A write that the view's filter excludes is a version like any other |
| Simulation | Such a gap has a clock, and may be a finding after `gap_timeout` |
| Testbed | `RemovalScanner` reads every replica on every broker. An entry is excused from the start of the last scan that did not find it missing |
| `AmbiguousLagTest` | The case of a compacted delete expected no gap, and now expects the finding |

`compaction.yaml` then passed with seeds 13, 14 and 15 on an idle machine, and 1,500 simulation seeds had no new failure. The record of the 75 violations was not
kept, so they were not classified one by one. They vanished when only a superseded tombstone was excused again, so all were of that case, described below.

The testbed briefly excused a gap that began at a tombstone if its watermark passed a removed successor within 3 s. That was taken back, because a
tombstone is never excused. The product judges only the version that is due at a round, so it misses such a gap if no round saw the tombstone.

Rejected: excusing only entries that the applier's journal shows it never received. The auditor cannot know that, and may excuse any entry that one
replica lacks. Also rejected: refusing the excuse if any tombstone lies between the held version and the watermark. It reports more lag as loss.

**The design contradicts itself here.** A key is written at 50, deleted at 100 and inserted again at 900. A correct applier has read 50 and
falls behind. The cleaner removes 100, the applier continues to 500, and the copy still serves the version of 50. By the definition of a gap, the key is
not correct through the watermark, and the rule on tombstones makes it `unexpected`. But only lag caused it, and it ends by itself at 900. The verdict
is `gap_unconfirmed` after 2 s, and `MISSING` if the watermark stays between 100 and 900 for `gap_timeout`. An applier that read the tombstone and
dropped it gives the auditor the same observations. The rule was kept because the copy serves a deleted record below its own watermark.
A `min.compaction.lag.ms` above the slowest copy's lag prevents the case.
