# Very many damaged keys in one view-shard

All runs are model-run, on four cores of a machine whose other cores were busy.

## Narrowing by key IDs

**Problem.** Narrowing descended through positions, and only within one position through key IDs. Each step scanned both
indexes whole, a high position took 9 to 12 steps, and each round began at the root. A record under another position was in two
ranges, so the first was taken for a loss until the second was listed. See [limits-r7-2](bugs/limits-r7-2.md).

| Option | Result |
|---|---|
| Keep the positions, and the stack of ranges between rounds | Not built. Each step still scans both indexes, and the stack can hold 131,072 ranges that a repair outdates |
| Only key IDs | Not built. A lone fault would hash every record, and a small shard would need a third query |
| **Chosen:** the root's mismatched buckets select the records, and ranges of key IDs divide them | Both indexes are ordered by key ID, so a step costs its ranges' records. The depth is three splits for 67M records |

A round leaves the 64 mismatches of the first split, and the next key, to the following one. The cache of the source's records is gone.
The cost: within the selected buckets, a run of positions is no longer cheaper to list than scattered keys. A copy's index that has changed its order is still scanned whole.

Two smaller changes followed from a profile. Each step had visited every deviation twice, which was 21% of the samples; one pass per descent now collects those that lie ahead.
And a round ends after 262,144 corrections, since its reply adds no more keys.

## The keys beyond the limit

They became a finding only when a sampled key had timed out, because entries in flight exceed the limit too. Under a contiguous watermark none is in flight, so a confirmed
sample now suffices. That is 45 s of the gain in the second row below.

## Time and memory

`catchup testbed bench large-loss` runs both sides on one thread with `-Xmx4g`, under a contiguous watermark. Each figure is one run.

| Event | 2M records, before | 2M | 20M | 2M, `-Xmx512m` |
|---|---|---|---|---|
| Truncation: the first finding | 10.2 s | 4.9 s | 5.7 s | 4.6 s |
| Truncation: 99% of the records are counted | 70.4 s | 12.0 s | 13.2 s | 5.8 s |
| The repair closes the findings | 8.5 s | 7.0 s | 7.7 s | 2.9 s |
| An intact copy at one position is verified | 53.3 s | 7.4 s | 78.6 s | 7.3 s |
| The slowest round | 8.8 s | 2.8 s | 3.4 s | 2.3 s |
| Tracked keys after the truncation | 1,048,576 | 1,048,576 | 1,048,576 | 447,712 |
| Live heap of both sides then | 513 MB | 553 MB | 554 MB | 246 MB |

The heap does not grow with the records, and only the verification, which lists them all, takes ten times as long. Memory off the heap was not measured.
The run before shared its cores with a build and another run, and the later ones with one other run, so the ratios are rough. An earlier run of 20M on a busier machine took 7.8, 18.3 and 8.7 s for the first three rows.
Before the two smaller changes, 2M took 8.2, 22.6, 7.8 and 9.2 s, with a slowest round of 5.8 s.

With real agents and PostgreSQL, `truncated-large-copy` (6M rows) was `MISSING` after 12 s, and `large-copy-at-one-position` (4M) was `CAUGHT_UP` 50 s after the agents' start.
A round still takes about 10 µs for each key that it adds, in hash maps of deviations and in the gap table, and no method has over a tenth of that.

## A run of skips

A contiguous applier skips 200,000 entries of one shard, with Zipf keys. The testbed's broker, five appliers and three nodes share the four cores.

| State | Writes/s | Findings | The slowest record | The checker |
|---|---|---|---|---|
| Before | 12,000 | 811 | Not known | Stopped after 7 minutes |
| With `SkippedSpans` | 20,000 | 980 | Not known | Stopped after a minute |
| Also with deletes, and a round each second | 20,000 | 31 | 4.1 s; no violation, and no stale verdict | 49 s |
| The same, with another seed | 20,000 | 3 | 2.7 s; likewise | 22 s |

The first wrong guess was that a rewritten key leaves a hole at its old position. Bridging only that left 783 findings in the unit test, because the key is also confirmed at its new position
a round before its neighbours. The spans then passed that test, and changed nothing in the testbed, whose deletes the test lacked. What split the run with 31 findings is not known.

Four cores carry no more than 20,000 writes/s. On 15 machines, with a shard of 30,000 writes/s, the 300,000 skips of a flood were all named within 4.1 s. That run had the new narrowing and the
lookups of [scale-r7-4](bugs/scale-r7-4.md), but not the changes of this section, so the lookups were the main cause of the late findings.
What remains is mostly waiting: two reads a second apart, and the applier's one watermark per second.
