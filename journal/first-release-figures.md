# Figures of the first release

These are the full results behind [the performance page](../docs/performance.md) at the first release, `6105ff6`, with
each run, the profiles and the comparisons with earlier commits.

## Peak load on one machine

`catchup testbed run` with `scenarios/ledgerfield.yaml`, shortened to half its duration and faults: 4,000 shards, 20,000
view-shards, 8M records, 100,000 writes/s for 90 s and 1,515 faults. Commit `e402dbd` and the
[baseline](baseline.md) ran alternately, three times each, alone on a 32-vCPU AMD EPYC virtual machine that also
ran the brokers, the copies and the checker. Every run named every fault.

| | `e402dbd` | Baseline |
|---|---|---|
| Fresh verdicts (known, and at most 5 s old); the check needs 99.9% | 99.98, 99.24, 99.99 | 96.56, 98.58, 99.94 |
| Engine damage: p50 (s) | 2.5, 2.5, 2.5 | 2.7, 2.6, 2.6 |
| Engine damage: p99 | 4.6, 4.7, 5.6 | 7.9, 5.2, 5.5 |
| Skip, `contiguous`: p99 | 4.7, 4.7, 5.3 | 6.2, 4.3, 5.1 |
| Skip, `max_applied`: p99 | 49.5, 49.1, 51.5 | 49.6, 49.5, 49.6 |
| CPU seconds: all agents and monitors | 753, 712, 705 | 839, 787, 800 |
| Of that, source agents | 268, 251, 256 | 312, 279, 285 |
| Copy agents | 290, 275, 265 | 310, 289, 297 |
| Monitors | 195, 187, 184 | 217, 219, 218 |
| Peak RSS of a source agent (GB) | 5.5, 5.2, 5.4 | 6.9, 6.8, 6.9 |

**One run of `e402dbd` fails the freshness check**, as do two of the baseline. The load saturates the machine. In all three,
monitors answered `no_quorum` 40 to 50 s into the load; that cause is not isolated. The baseline's second run also
had one verified position that was too high by one entry. Its cause is unknown; `e402dbd` gave no wrong verdict.

## Components

`catchup testbed bench NAME` repeats each of these and checks its results; `--document-bytes 1024` selects 1 KB
documents. The [PostgreSQL connector](../docs/connectors/postgresql.md) has the comparison with pg_comparator.

Unless stated, this section and the next two have three runs of commit `eca04fb`, in order, on a 32-vCPU AMD EPYC (Zen 3)
virtual machine. It ran only these five benchmarks, **side by side on disjoint vCPUs** (`taskset`): `copy` on 12, `index`
on 2, and `monitor` and each size of `ingest` on 6. They shared the caches and one disk, and the vCPUs waited 3, 151 and
68 s in all for the host. Profiles are from a busy Zen 5 machine.

### Hash, index and digest update (`index`)

The roofline is a bare hash table, and the peer is Cassandra's Merkle hashing (0.43M to 0.65M rows per CPU second).

| Keys; 256-byte documents | Million updates per CPU second: uniform / Zipf | Of the roofline; goal 70% | Times Cassandra; goal 5 |
|---|---|---|---|
| 2M | 3.0 to 4.0 / 4.0 to 4.7 | 52 to 55% / 60 to 62% | 4.7 to 9.2 / 7.3 to 10.8 |
| 66M | 2.7 to 3.4 / 3.8 to 4.6 | 52 to 53% / 59 to 61% | 5.2 to 6.2 / 5.9 to 10.8 |

The index **misses 70%**, and five times Cassandra in one of twelve figures. Its table is up to 85% full,
against the roofline's 50%, and it pins a snapshot, which costs a second access per changed key. The
[journal](hot-paths.md#the-index-against-its-roofline) has the profile, and an earlier commit's figures for 1 KB.

### A source agent on Kafka (`ingest`)

With `--seconds 20`: one agent process with the shipped JVM options follows four shards of 2M records on one broker, at
30,000 overwrites/s each, and judges a round per view-shard and second. Garbage collection and checkpoints count. The
history is not trimmed yet in so short a run. The roofline is a consumer that only parses the JSON. The 1 KB rows use
`--records-per-shard 500000`. The agent kept up in every run, and refused no round.

| Thousand entries per CPU second | Uniform keys | Zipf keys | Roofline | Goal |
|---|---|---|---|---|
| 256 bytes, four views | 267, 229, 255 | 287, 261, 264 | 739 to 875 | **Misses** 300 |
| 256 bytes, five views with analyzed text | 174, 149, 157 | 187, 176, 194 | 649 to 858 | 170; **missed** in two uniform runs |
| 1 KB, four views | 185, 192, 164 | 180, 168, 166 | 361 to 413 | |
| 1 KB, five views with analyzed text | 48, 46, 45 | 60, 47, 52 | 316 to 345 | |

| Share of the CPU time | Parsing | Hashing fields | Analyzing text | Rounds | Kafka client | Index | Checkpoints | JIT | GC |
|---|---|---|---|---|---|---|---|---|---|
| 256 bytes, four views | 27% | 16% | | 15% | 13% | 8% | 7% | 8% | 2% |
| With text | 17% | 16% | 31% | 10% | 8% | 6% | 3% | 5% | 2% |

At 1 KB, analyzing text with Lucene is two thirds of the time, and a hot shard needs 0.5 to 0.7 cores.

With 256-byte documents and 14-byte keys, the agent has 171 to 174 resident bytes per record: 99, plus 0.6 GB per agent.
With text it has 182 to 186: 112, plus 0.6 GB.

`projection` times the parsing and hashing alone. Three runs on the Zen 5 machine gave 0.98M to 1.57M stored rows per
CPU second, 0.93M to 1.60M source entries, and 0.41M to 0.49M with text.

### Traffic (`traffic`)

The encoded messages of a shard at 30,000 writes/s with 10% deletes, without gRPC's framing. The sizes are the same in
every run, and do not depend on the size of a document.

| Records | Bytes per write and copy: uniform / Zipf; goal 2 | Bytes per idle round; goal 100 |
|---|---|---|
| 200,000 | 1.67 / 0.93 | 94 |
| 2M | 1.78 / 1.17 | 96 |

Positions and round numbers have a variable length, so an idle round of a log with billions of entries takes about 106
bytes (calculated), which **misses** the goal.

### Growth (`growth`)

`growth` runs `ingest` and `copy` with a tenth of the records and with all. In one run each of an earlier commit on a busy
machine, ten times the records cost no more CPU per write. A source agent with four views took 6.0 / 5.3 µs (uniform / Zipf) at 0.8M records,
against 5.1 to 6.1 / 5.1 to 5.5 µs in that commit's three runs at 8M. A copy agent, with `--shards 5 --applies-per-second 150000`,
took 3.9 / 3.6 µs at 1M records, and 3.0 / 3.2 µs at 10M. Traffic per write **is not constant**: in `traffic` it rises by
7% with uniform keys and 26% with Zipf keys, because fewer of a round's writes overwrite each other.

## One copy host

`catchup testbed bench copy --records-per-shard 2030304 --compress --store-directories /dev/shm` runs one agent with
`-Xmx4g` beside five RocksDB stores with 33 view-shards and 67M records of 256 bytes, at **1M applies/s**. It measures the
whole process for 45 s per key distribution, requires that no round reports a gap, and then that a deleted record is named.
The [12 vCPUs](#components) also ran the writer and the source agent. The stores, 9 to 18 GB with LZ4, were in memory, so the
scrub waited for no disk.

| | Uniform keys | Zipf keys | Goal |
|---|---|---|---|
| Cores | 2.10, 2.64, 3.02 | 2.09, 2.73, 2.96 | **Misses** 2 |
| Anonymous resident bytes per record, at the end | 47.3, 47.2, 47.0 | 46.8, 47.2, 47.3 | 48 |
| At their peak | 47.7, 48.3, 48.2 | 47.1, 47.4, 47.4 | 48; **missed** twice |
| Oldest verdict (s) | 4.4, 7.0, 6.5 | 3.9, 6.5, 27.3 | 5; **missed** in two runs |
| Oldest scrub (s) | 47.9, 48.5, 48.2 | 48.5, 48.9, 61.9 | Overdue at 55; **missed** once |

The first verdicts, without a checkpoint, took 62, 61 and 77 s. The cause of the old verdicts is not isolated. A store's
thread also writes its checkpoint, here to a disk that two Kafka brokers were loading; one of them returned errors during the 45 s with the 27 s verdict.

Parsing JSON is 45% of the CPU time, hashing it 10%, the scrub 10% and the index 9%; the
[journal](copy-host-density.md) has more, and an earlier commit's figures for 1 KB and without `-Xmx`.
A `key_layout` with further placeholders adds
10 bytes per record, and a Lucene store 28, so a host with such views **misses** 48. At the default `scrub_max_rate` and
`scrub_period`, a host with more than 27 GiB of files is `scrub_overdue` (calculated), as 67M records of 1 KB would be.

## Monitors

`catchup testbed bench monitor --seconds 20`: three monitors and 200 stand-in agents, which send every report twice as
often as real ones. One monitor receives open-loop queries on one HTTP/2 connection, and each answer is checked. All
processes shared [six vCPUs](#components).

| | Result | Goal |
|---|---|---|
| 10,000 queries/s over 20,000 view-shards: p50 | 2.5, 3.2 and 3.0 ms | |
| p99 | 9.0, 19.8 and 13.5 ms | 10 ms; **missed** in two runs |
| Cores of that monitor | 0.93, 1.03 and 1.15 | |
| `explain` for an absent key without a shard, 20 per second: p99 | 32, 47 and 38 ms | 50 ms |
| Cores to collect 200,000 view-shards | 0.90, 0.99 and 1.11 | 1; **missed** in one run |

The tail is G1's pauses, 5 to 10 ms about every second, and waiting for a core: on four vCPUs, p99 is 12 to 37 ms. With
200,000 view-shards, garbage collection is 29% of the CPU time, cache misses about 20%, and the heap grows to its limit of 4 GB.
The [journal](monitor-load.md) has the profiles and what was tried.

## Two hours of load

`catchup testbed run scenarios/two-hours.yaml`, one run of commit `ab0cfbb` on an 8-core virtual machine: 640,000 records, 21.6M writes
and 874 faults and repairs. **The checker passes**, with 100.000% of 7.1M verdicts fresh. Each process was sampled once a minute; the table
has the maximum of each period, for the process of each role that grew most.

| MiB | Minutes 10 to 20 | 50 to 60 | 110 to 120 |
|---|---|---|---|
| Source agent: anonymous RSS | 827 | 840 | 860 |
| Source agent: data directory | 97 | 98 | 98 |
| Copy agent: anonymous RSS | 1,155 | 824 | 824 |
| Copy agent: data directory | 139 | 136 | 136 |
| Monitor: anonymous RSS | 519 | 543 | 545 |
| Monitor: data directory | 4.1 | 4.1 | 4.1 |

Disk, the heap after collections, threads and file descriptors are flat. A monitor's Raft log filled 0.2 MiB of its preallocated file.
**The source agents' RSS is not quite flat:** it grew by about 20 MiB in the second hour, while the JVM's native memory tracking showed at most 1 MiB.
The [likely cause](two-hours.md) is freed memory that glibc retains; whether it levels off is unknown.

## Operator interfaces

Against the testbed with 20,000 view-shards during a flood, on 32 vCPUs with a load average of 22.

| | Result | Goal |
|---|---|---|
| `explain` over HTTP, three series of 700 requests | p50 12 to 18 ms; p99 39.9, 42.8 and 50.2 ms | p99 under 50 ms |
| Heat map, in headless Chromium | 445 to 476 ms | 1 s |

`catchup status` takes 0.43 s from a checkout and 0.42 s from the tarball, against a goal of 0.5 s. It **misses** that over
TLS, with 0.67 s, and without the [class cache](../docs/cli.md), with 0.70 s. These are medians of nine runs against a
stub monitor, on four vCPUs of a machine with a load average of 70 to 80.

## Sizing

For 8 billion records, 120M writes/s, five views and 600 copy hosts. **Every total is extrapolated linearly**,
from rates up to 1,200 times lower.

| | From | Estimate |
|---|---|---|
| Source agents, CPU | Measured for one agent on four hot shards: 5.1 to 6.7 µs per write of 256 bytes, and 17 to 22 µs at 1 KB. In the peak-load runs, on 4,000 mostly cold shards: 28 to 30 µs for all agents together | Extrapolated to two agents per shard: 1,200 to 1,600 cores (4,000 to 5,400 at 1 KB), and up to 3,600 |
| Source agents, memory | Measured at 8M records: 112 bytes per record, plus 0.6 GB per agent | Extrapolated: 1.8 TB for two agents per shard |
| Source agents, history | [Calculated](../docs/agents.md): 112 bytes per write, for 5 minutes | 8 TB of mapped files for two agents per shard, or 1 GB per hot shard and agent; `history_max_size` limits it |
| Copy agent, CPU | Measured: 2.1 to 3.0 µs per apply [at 67M records](#one-copy-host) and 1M applies/s; 6.1 µs in the peak-load runs, with Lucene and small shards | 2.1 to 3.0 cores per host; extrapolated from the peak-load runs, up to 6.1 |
| Copy agent, memory | Measured at 67M records in RocksDB replicas: 3.2 GB | 3.2 GB per host; [calculated](../docs/agents.md), 4 to 5 GB with Ledgerfield's other views |
| Audit traffic | Measured: up to 1.78 bytes per write and view | 1.8 MB/s per host |
| Monitors | Measured at [600 hosts](#60-to-600-hosts), at a low write rate | 3, with 2 cores and 2 GB each |

## Separate machines

These runs use the testbed's [multi-machine mode](../docs/development/testbed.md) on AMD EPYC virtual machines
with 4 GiB per core. Their network is a tunnel that uses the machines' own cores, and processor speed differs
by up to a factor of 2 between machines. Except for P5, each row or column is one run.

### Failures at peak load

Commit `bf063c9` on 15 machines with 73 cores, with TLS: 20,000 view-shards, 8M records and 100,000 writes/s for 180 s.
Times are p50 / p99 / max in seconds, and include the outages.

| | `ledgerfield-failures.yaml` | `peak-detection.yaml` | Goal |
|---|---|---|---|
| Nodes killed | A monitor, a source agent, a broker and a copy host | A monitor and a source agent | |
| Faults named, with no wrong verdict | 3,030 of 3,030 | 4,000 of 4,000 | All |
| Fresh verdicts | 99.981%; passes | 99.875%; **fails** | 99.9% |
| Engine damage | 2.9 / 12.4 / 21.5 | 2.7 / 4.7 / 6.0 | p99 5 |
| Skip, `contiguous` | 2.9 / 9.1 / 13.0 | 2.6 / 4.2 / 5.4 | p99 5 |
| Skip, `max_applied` | 47.9 / 59.4 / 63.0 | 47.8 / 50.5 / 52.7; **misses** | p99 50 |
| Flipped bit | | 23.7 / 46.4 / 53.4 | p99 50 |

The goals apply to the second column; in the first, P2's clock stops while the broker and the copy host are down. The first
also audits the brokers' 12,000 replicas, which one 32-vCPU machine cannot do at this load. A `max_applied` skip waits 45 s
for `gap_timeout`, and then for a second read and a commit. The [journal](peak-load.md#failures-at-peak-load)
has the runs of earlier commits, all of which failed.

### 60 to 600 hosts

`scenarios/many-hosts.yaml` with three values of `copy_hosts`: 4,000 shards, 20,000 view-shards, 400,000
records, 2,000 writes/s for 130 s and 3,000 damaged records, without TLS. Each copy host shares a 1-core machine with its
agent. Three 8-core machines run a broker and a source agent each, and three 4-core machines the monitors.
A tenth of the copy hosts is cut off for 40 s (up to 55 s at 600), and meanwhile the leading monitor is killed.

| Copy hosts | 60 | 200 | 600 |
|---|---|---|---|
| Checker, with the partition as an external fault | passed | passed | passed |
| Engine damage: p50 / p99 / max (s) | 2.2 / 3.1 / 3.2 | 2.2 / 3.1 / 3.4 | 2.4 / 3.2 / 3.4 |
| Skip, `contiguous` | 2.4 / 3.8 / 43.9 | 2.3 / 4.6 / 5.9 | 2.5 / 5.3 / 52.8 |
| Skip, `max_applied` | 47.4 / 76.3 / 88.0 | 47.4 / 81.3 / 87.1 | 47.4 / 89.4 / 95.7 |
| Cores per monitor | 1.10 | 1.12 | 1.34 |
| Peak RSS of a monitor (MB) | 938 | 1,019 | 1,138 |
| Received per monitor (MB/s) | 3.7, on an older build | 2.0 | 1.9 |
| Cores per source agent | 0.48 | 0.65 | 1.07 |
| Cores per copy agent | 0.08 | 0.07 | 0.06 |

Each class has 1,000 faults. The skips' times include the partition, during which P2's clock stops; engine
damage is injected before it. Besides collecting reports, each monitor serves the checker all 20,000 verdicts
every second (9 MB/s).

### Power loss, partitions and a replaced machine

`scenarios/machine-failures.yaml` on 11 machines, without TLS: 2,000 writes/s, and a new finding every second. The checker
passes: in 446,133 verdicts no finding was forgotten and no stale verdict was healthy, and all 410 faults were detected.

| Fault | Count | The monitor answers again after |
|---|---|---|
| Power loss of one monitor, and of all three; unsynced writes are dropped | 2 and 2 | 9 to 16 s from the start command, which starts two JVMs in turn |
| One monitor cut off for 18 s: both ways, outbound only, inbound only | 3 | 3 to 4 s |
| All monitors cut off from each other for 18 s | 1 | 2 to 6 s |
| A copy host cut off both ways, and one way from the sources | 2 | |
| A monitor's machine replaced by an empty one | 1 | 4 s from its start |

## Restart of an agent

With `scenarios/large-shard.yaml` (2M records, five views, 2,000 writes/s) on 8 cores of a busy AMD EPYC machine, a client
saw no `UNKNOWN` from 6.0 s after the start of a source agent, and from 8.1 s after that of the copy agent. `RestartBenchmark`
in `integration-tests` times both kinds of restart.

## PostgreSQL

`benchmarks/postgresql/compare.py` audits 2M rows of 300 bytes under 5,000 updates/s, with a subscriber that is 3 s
behind. These are five runs of the first release with PostgreSQL 18.6, on a shared 32-vCPU machine, so the CPU times are uncertain.

| | catchup | pg_comparator 2.3.2, every 10 s | `count`/`sum`, every 10 s |
|---|---|---|---|
| False differences | 0 | 14,794 to 15,165 rows per check | A mismatch in 15 of 15 checks |
| Time to name a deleted row | 1.8 to 3.2 s | 6.7 to 12.4 s per check, among the false ones | Names no row |
| CPU seconds per minute, servers included | 30 to 33 | 63 to 96 | 36 to 51 |

## OpenSearch

| For 500,000 documents of 290 bytes in one replica | Three runs |
|---|---|
| First read | 29 to 32 s |
| Scrub pass without pacing | 14 to 18 s |
| Round without changes | 0.06 to 0.08 s |
| Heap, beside the agent's own index | 255 bytes per document |

The reader was called directly, against a node with a 512 MiB heap on a shared 32-vCPU machine at load average 20 to 25.
At that rate the default `scrub_period` covers about 700,000 such documents, counting each replica.

## Lucene

One run on a shared 32-core AMD EPYC VM, ext4, JDK 25: 1M documents of 31 words, warm page cache. CPU
time is that of the whole process, including compilation and garbage collection.

| Operation | Time | CPU |
|---|---|---|
| No new commit (reads `segments_N` and `.si` files only) | 2 ms | |
| First read, cold JVM | 3.1 s | 5.5 s |
| Commit of 40,000 updates, median of 15 | 0.09 s | 0.16 s |
| All 15 commits, with their merges | at most 1.7 s | 65,000 updates per CPU-second |
| Merge of all documents | 1.2 s | 450,000 documents per CPU-second |
| Scrub of 190 MB, direct I/O, second and third pass | 1.1-1.5 GB/s | 4 GB per CPU-second |

`catchup testbed bench lucene` repeats the reads.

The agent's heap holds about 28 bytes per document, deleted ones included: 24 for the key ID and the
row hash, and the bit-packed position and shard. While it reads a merge it needs about 55 more per
merged document. A checkpoint takes 36 bytes per document. These sizes are calculated. The agent
keeps the files of the last commit that it read mapped, so their disk space is freed one read later.

## RocksDB

| Work | Per CPU-second |
|---|---|
| Following the WAL, parsing only | 5.3-9.8M changes |
| Following the WAL, with hashing of whole documents | 0.43-0.62M changes |
| Scanning, with hashing | 0.29-0.31M rows |
| Scrubbing cached files | 3.1-3.3 GB |
| A read with no changes, 15 SST files | 5,500-8,100 reads |

Measured by `ReaderBenchmark` in the connector's tests, with 3M JSON values of 290 bytes in 500 shards, on a shared
32-core AMD EPYC virtual machine.

## Summary tables

`catchup testbed bench NAME` repeats these. The ranges cover three runs on 2 to 12 vCPUs of one machine, with 256-byte
documents and both uniform and Zipf keys.

| Name and load | Result | Goal |
|---|---|---|
| `index`: 2M and 66M keys | 2.7M to 4.7M updates per CPU second, 52 to 62% of a bare hash table | **Misses** 70% |
| `ingest`: a source agent, Kafka, 8M records, four views | 229,000 to 287,000 entries per CPU second | **Misses** 300,000 |
| `ingest` with a fifth view of analyzed text | 149,000 to 194,000; 45,000 to 60,000 with 1 KB documents | 170,000; **missed** twice |
| `traffic`: 30,000 writes/s | 0.93 to 1.78 bytes per write and copy | 2 |
| `copy`: 67M records in RocksDB, in memory, 1M applies/s | 2.1 to 3.0 cores | **Misses** 2 |
| The same: peak memory | 47.1 to 48.3 bytes per record | 48; **missed** twice |
| The same: oldest verdict | 3.9 to 27.3 s | 5 s; **missed** in two runs |
| `monitor`: 10,000 queries/s | p99 of 9.0 to 19.8 ms | 10 ms; **missed** twice |
| `findings`: also 80,000 findings and listings | p99 of 158 ms or more on a busy machine; 1.2 to 1.4 cores | **Misses** 10 ms, 1 core |

`catchup status` takes 0.43 s, and 0.67 s over TLS, which **misses** the goal of 0.5 s (medians of nine runs on four busy vCPUs).

These are single runs in the testbed's [multi-machine mode](../docs/development/testbed.md#several-machines). The table has the peak load on 15
machines with 73 cores, for 180 s with TLS. Times to a finding are p50 / p99 in seconds, and include the outages.

| Scenario | `ledgerfield-failures.yaml` | `peak-detection.yaml` |
|---|---|---|
| Nodes killed | A monitor, a source agent, a broker and a copy host | A monitor and a source agent |
| Faults named, with no wrong verdict | All 3,030 | All 4,000 |
| Fresh verdicts | 99.981% | 99.875%; **misses** 99.9% |
| Damaged record | 2.9 / 12.4 | 2.7 / 4.7 |
| Skip, `contiguous` | 2.9 / 9.1 | 2.6 / 4.2 |
| Skip, `max_applied` | 47.9 / 59.4 | 47.8 / 50.5; **misses** 50 |
| Flipped bit | Not injected | 23.7 / 46.4 |

`many-hosts.yaml` passed with 600 copy hosts at 2,000 writes/s, under node failures; a monitor used 1.3 cores and 1.1 GB.
`machine-failures.yaml` passed on 11 machines with power losses and partitions. In version 0.2,
[`true-density.yaml`](true-density.md) passed once: 32 shards of 2M records at 30,000 writes/s each, with four node
failures. The auditor used 58 µs per write, source replicas included.
