# A newcomer's first hours: a model-run check

The tests must pass on 2 cores and 24 GiB, and the whole suite had never been run that way. A model that had not
seen the project followed the README and the manual, and read code only after a stumble.

## Method

A fresh clone had an empty Maven repository and wrapper home, no `JAVA_HOME` (the default `java` was 17) and no
test servers. Chromium was already installed, and packages came from a local mirror, so download times are too low.
Commands ran under `taskset` on 2 of the 32 vCPUs of a shared machine (load average 60 to 110). Other work was
pinned elsewhere, apart from a few unpinned processes. Memory was not capped: the JVMs saw 125 GiB and so had larger
default heaps than on 24 GiB. Peak memory is the sum of the RSS of all pinned processes, sampled every 3 s.

## The demo

| | 2 cores, 32 shards | 30 cores, 256 shards |
|---|---|---|
| First build | 95 s | not measured |
| Start-up, until every view-shard is `CAUGHT_UP` | 99 s | 40 s |
| `LAGGING`, `MISSING` | 11 s, 23 s | 8 s, 8 s |
| Peak memory | 3.4 GiB | not measured |

`explain`, `status` and the web UI worked, and SIGTERM left no process or directory behind.

| Stumble | Change |
|---|---|
| On 2 cores the demo reported the killed host 3 s before the kill had finished: the evidence had expired under load | It waits for the reason `copy_unreachable` |
| The README's key was not the lost one, and the demo suggested neither `explain` nor the web UI | It prints both |
| "160 of 160 view-shards are CAUGHT_UP; waiting for: CAUGHT_UP" | No progress line once complete |

## The tests

`scripts/test.sh` counted cores with `getconf`, which ignores the affinity, and would have tested eight modules at
once on 2 cores. It now uses `nproc`. Everything else asks the JVM, which respects the affinity.

The run had `-Dmaven.test.failure.ignore`, so that one failure would not hide the next. At commit d2f75fa the 21
modules before the scenarios passed at the first attempt, in 21 minutes with the installations and a peak of 6.0 GiB.
The end-to-end tests (1 minute) and the three examples (3 minutes) passed separately on a later commit, on 2 other cores.

### The scenarios

**The suite did not pass on these 2 cores: `floods.yaml` and `compaction.yaml` failed.** [A later change](two-cores.md)
addressed both and removed the agents' priority. Neither was skipped or
loosened. Each cell is one run, on commits up to 80 minutes apart, with the share of fresh verdicts; a pass needs 99.9%.
A run takes 3 to 6 minutes. The peak memory was 6.6 GiB, in `floods.yaml`.

| Scenario | Equal priority | Agents first (kept) |
|---|---|---|
| `data-faults` | Failed (99.587%), passed, failed (99.889%) | Passed |
| `floods` | Failed (77.4%; 336 findings closed late) | Failed (90.5%; 1,342 closed late) |
| `compaction` | Failed (95.5%) | Failed (99.2%) |
| `three-answers`, `bit-flips`, `source-failures` | Not run | Passed |
| `auditor-disks`, `source-replicas`, `network-faults`, `single-nodes` | Passed | Passed |
| `node-faults` | Passed, judging by its removed work directory | Not run |
| The test of several machines | Not run | Not run |

In `floods.yaml` the cores have no idle time for the whole load: the copy hosts fail their health checks, and faults
fire 74 to 112 s late. It needs less CPU time in the nodes, or more cores. All of its faults were still detected or
healed first. `compaction.yaml` is late only in its first 20 s, like `data-faults.yaml`.

One run of `compaction.yaml` also had a `false_finding`, which was the checker's error. A fault really dropped the
writes of that hot key, but the checker took any superseded entry for one that compaction might have removed, which
allows a finding only after 45 s. It now allows one at once if the journal shows that the applier dropped an entry
of the gap. The same recording then had no such violation. Nobody else has reviewed this change.

### Why verdicts were late

`data-faults.yaml` missed the limit of 99.9% fresh verdicts: 99.587%, with every verdict right. The cores were
saturated for the first 30 s of the load, while 13 JVMs compiled the code for writes, faults and narrowing. In the
recording, the shards of one agent aged together for about 4 s, so rounds were waiting for the CPU. Linux divides it
by runnable threads, and the agents, with a fifth of the demand, have few.

| Attempt | Result |
|---|---|
| An hour of other changes, among them cheaper status queries | Passed once, with a highest age of 4.0 s. The first guess, that this had fixed it, was wrong |
| C1 only in the runner, whose C2 took 10 to 18% of a core | The runner's CPU time fell from 21 s to 15 s, and the run failed with 99.889%. Kept, but not enough |
| Niceness 6 for brokers, copy hosts and monitors | See below. Kept, for 2 shared cores only |

Alternating runs of the first 28 s of the load, with about 9,800 verdicts each:

| | Highest age (s) | Verdicts older than 3 s | Older than 5 s |
|---|---|---|---|
| Equal priority | 6.2, 5.7, 6.0 | 690, 398, 730 | 13, 2, 69 |
| Agents first | 4.0, 3.5, 4.2 | 208, 28, 117 | 0, 0, 0 |

No limit, timing, workload or seed changed, but this is a change to the testbed and not to the product: an agent that
shares saturated cores with its stores at equal priority can still exceed 5 s. The margin of this scenario is about 1 s.
The cost is that brokers and copy hosts starve while an agent starts: in `compaction.yaml` the median write latency
rose from 0.6 s to 2.9 s.

## A new PostgreSQL pair

The tarball audited a PostgreSQL 18 primary and subscriber with 50,000 rows and password authentication: first with
`catchup run`, then as three nodes with the certificates of `catchup init`. Each prerequisite was left out once.
An altered and a deleted row were both findings at the first query, 4 s later, and closed within 4 s of their repair.

| Stumble | Change |
|---|---|
| `check-config --sample` failed on a correct pair with "try another --shard" | It reads the copy for up to 5 s more, until a record is comparable |
| The same advice for a copy with an inferred watermark, which can never be sampled | The message and the manual say so |
| "password authentication failed" did not say on which server | Errors begin with "the source" or "the copy" |
| PostgreSQL's detail line was printed after `\u000a` | The lines are joined |
| An update on the primary repaired the altered row, but not the deleted one | The manual has a section on repairs, and numbered first steps |
| No `--version` | Added |

The rows of a source snapshot have the position of its head, so none is comparable until the subscriber's watermark
passes it, and the sampler read the copy only once. The first guess, that this happens on every idle pair, was wrong:
the old version failed once, directly after a restart of the subscriber, and then passed 21 times. With the
subscription resumed 5 s into the command, the old version failed in 2 of 2 runs and the new one in none.

## Files as people save them

A script rewrote five cluster files (the three examples, the fixture of `config` and the output of `catchup init`)
and one scenario in 178 ways, and the parsed configurations were compared. Two files had their fake or plugin
connectors replaced by real ones. Line endings, blank lines, comments, document markers, non-Latin paths and an ASCII
locale changed nothing. A changed name is read as written. Tabs, Markdown fences, empty files and missing values
were refused with their line and cause.

| Input | Before | Now |
|---|---|---|
| A no-break space after a key | "mapping values are not allowed here", on a later line | Its line and name, in scenarios too |
| A no-break or zero-width space in an unquoted value | Part of the value | Refused |
| `topic: “documents”` | A topic with quotation marks | Refused |
| `password: ${PGPASSWORD}` | That text was the password | Refused, with the right form |

The script found the first; the others came from reading the parser for faults of the same kind.

## An upgrade, a repair and a migration

A second model-run check used only the README, the changelog and the manual of the tarball at commit 295ca776. The
pipeline was a PostgreSQL primary and a logical subscriber, audited by `catchup run`. The table `wms.stock` had 300 rows,
the key `(site text, sku int)` with commas and apostrophes in its values, and a `jsonb` column. Separate nodes, TLS,
systemd, durable slots, declared fields and Alertmanager were not tried.

| Step | Result |
|---|---|
| Under the first release: two rows deleted, one `jsonb` value altered, one row inserted, a note added | Four findings |
| Upgrade, with the same cluster file | All four keys stayed in open findings, and every note was kept |
| Going back with the backup, and upgrading again | The same |
| Prometheus with the new rules | `CatchupMissing` fired with its runbook link, and resolved after the repair |
| `explain`, the export and the repair | `explain` named the column `attrs`. The findings closed as `repaired` within 3 s |
| A column added, with and without a default, or widened to `bigint`, on the copy first; one dropped on the source first | `CAUGHT_UP` at every query |
| A column renamed on the source first | `configuration_mismatch` with the remedy, then `CAUGHT_UP` |

| Stumble in the manual | Change |
|---|---|
| "permission denied for schema wms" after the listed grants | The list has `GRANT USAGE ON SCHEMA` |
| The changelog had upgrade steps and fixes twice, after union merges | Each appears once |
| The repair script worked only for one `bigint` key column, and copied columns by their order without checking it | It takes any key columns, and `HEADER MATCH` rolls it back if the columns differ. Both were run |
| No order for dropping a column from two tables. Dropping it from the copy first made all 300 rows `corrupt` | The table of migrations has the order |
| "Open findings are kept" did not say that positions and IDs can change | The changelog says so |
| No example of a composite key for `explain` | Added |

The check also found these faults of the product, and did not fix them:

- Both tarballs were named `catchup-0.1.0-SNAPSHOT` and printed that version, although the changelog says 0.2.0.
  Unpacking one beside the other would mix their files.
- The upgrade merged two `absent` findings into a new one, whose first-seen time was that of the upgrade. Their notes were
  also copied to the two other open findings of the view-shard, which shared no key with them and so became `acknowledged`.
- `findings show`, `export` and `recheck` of a merged finding do not name its successor.
- A column that is dropped from the copy first is `MISSING`, whereas one that the source has renamed is a `configuration_mismatch`.
- `cache-classes` prints the JVM's progress and its whole class path.
