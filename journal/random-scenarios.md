# Random scenarios

Runs of `catchup testbed generate`, on four cores of a busy machine, at commits from `b4ece83` to `9719ff6`. Seeds above
100 were widened by a script that is not in the repository: lists of shards and `all`, repeated faults, counts of 400, a hot
shard, and in some a broker's flipped bit or replaced disk.

| Seeds | Outcome |
|---|---|
| 4, 7 to 9, 12 to 18, 20 | Passed |
| 101 to 103, 105, 107, 109 to 111, 113 to 116, 118, 120 | Passed |
| 10 | Failed `finding_not_closed` and Useful while a second run and a build shared the cores: full collections took 2.3 s, and a new leader sent nothing for 3.3 s. Nothing was changed; it passed with the cores to itself |
| 11 | Missed the load's rate, because its only broker was down for the last 38 s. The generator now extends the load past broker outages; passed |
| 104 | `healthy_with_gap`: after a copy agent's restart and a failover, only a monitor's older list of gaps was handed over. Fixed; passed |
| 108 | `false_finding`: a wiped `max_applied` copy had been verified before, so entries in flight were confirmed after 5 s. A gap that appears with a fall of the watermark now waits for `gap_timeout`; passed |
| 112 | `verified_too_high`: a duplicated record in a damaged RocksDB block read as absent, which is correct until its first write. Such a view-shard now has no verified position; passed |
| 117 | `finding_forgotten`: a hot key was deleted, rewritten and at once deleted again. A round between the last two verified it and closed the first finding. A client had read that finding 0.2 s into the second gap, and the checker tied it to that gap. An error of the checker; see below |

Four of the 18 widened scenarios failed, against no product fault found by the 14 plain ones, so the generator now draws
those features itself for seeds above 100. Its scenarios differ from the script's for the same seeds.

## A key that is damaged again

Neither seed 117's recording nor its script was kept, so a scenario rebuilt the sequence. In each of eight shards it
repaired a deleted cold key and deleted it again 0.5 s later (`pick: same`), nine times, 6.1 s apart. Its first run had
the same violation:

| Time (s) | Event |
|---|---|
| 55.27 | A round reads the repaired key |
| 55.33 | The key is deleted again |
| 55.51 | A client still reads finding `f-33` |
| 55.90 | `f-33` is closed. The verdict is `CAUGHT_UP` with the age of that round, and P1's rule accepts it |
| 57.90 | The second gap is finding `f-37` |

The product is right, because P4 holds a finding only until its records are correct. The checker had no finding IDs in this
rule, and both gaps have the same key and position. With the [new rule](checker-changes.md) the same recording passes.
Its first version also ignored a finding that stayed listed for all of the later gap, which overstated a detection time by 12 s.

## A young gap inherited an old range's age

Generated seed 108 had `false_finding`: after a source agent's failure, gaps were confirmed before `gap_timeout`. This was a
**wrong answer of the product**. In this scenario, 64 findings named entries that had been in flight for at most 24 s. Without
the kill it passes.

```yaml
seed: 1
duration: 65s
topology: {shards: 1, source_nodes: 1, copy_hosts: 1, monitors: 1}
workload: {initial_records: 1000, writes_per_second: 50, mix: {insert: 0, update: 1, delete: 0}}
appliers:
  default: {watermark: max_applied}
faults:
  - {at: 1s, kind: skip_key, view: replica-a, shard: 0, count: 100}
  - {at: 25s, kind: stall_worker, view: replica-a, shard: 0, duration: 35s}
  - {at: 35s, kind: kill, target: "source_agent:0"}
```

More than 32 unconfirmed gaps are handed over as position ranges, which overlap because the position of a skipped key rises.
`InheritedGaps.applyTo` gave each gap the age of the oldest range that contains it.

Of the unconfirmed ranges it now takes the youngest whose `validUntil` is at most the gap's, and
none for a key that is listed by itself. Nor does a sparse confirmed range confirm a gap that may belong to another group.

## A finding closes late after a handover

Generated seed 109 had the same `false_finding`. With the trial change it had `finding_not_closed` instead. A key was repaired
1 s before its source agent was paused, and its finding stayed open for 24 s, until the shard's other gaps were confirmed.
`RepairRule` kept another tracker's finding while an unconfirmed range spanned its position. `d6264ca` changed that rule.
Seeds 108 and 109, and the scenario above, passed at `709e087`.

## Runs of the widened generator

Each run had two cores of a busy machine, at commits from `60e3104` to `eca04fb`.

| Seeds | Outcome |
|---|---|
| 1, 2, 3, 5, 101 to 107, 110 to 112, 121, 135 | Passed |
| 108, 109 | `false_finding`, as above. With the trial change 108 passed |
| 117 | Passed with the trial change; not run without it |
| 6 | No violation by the auditor, but 858 of 935 writes/s. After a broker's pause, Kafka refused writes while five restarting monitors saturated the cores |
| 113 | `finding_not_closed`, **open**. One source agent was down, and the other was `rebuilding` for 19 s after it was ready, which does not stop P2's clock. A build shared the cores |

## A rewind after a finding

A second run of seed 113, at `709e087` on saturated cores, had two other failures:

- `false_finding` and `finding_forgotten`, **an error of the checker**. The copy claimed 2480 for 20 s and then rewound to 2035.
  A finding named a skipped delete at 2224, but the checker took a gap's positions from the watermark at its end. It now
  keeps every position that was claimed during the gap.
- `gap_not_reported`. An uncommitted record claimed position 1077, above the head 1059, on which it was blamed. It was counted
  in the range 1040 to 1059, which named neither its key nor its position. Such a record now gets a finding of its own.

Seeds 6, 113 and 117 passed at `51155c3`, together on twelve cores.
