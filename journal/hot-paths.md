# The hot paths

The first full-size run (4,000 shards, 100,000 writes/s) did not fit on a shared 32-core machine. Each change below
follows a profile of that run or of `catchup testbed bench`. The machine was busy with other work throughout, so
figures are CPU time or profile shares, and single runs.

| Profile showed | Change | Its own effect |
|---|---|---|
| 984 shards stayed `source_agent_behind` for the whole run. Shards were split over four readers in order, so one thread had every hot shard | One reader per agent, and up to eight projection threads | Those shards were no longer stuck. Metadata requests to the brokers fell to a quarter |
| `TreeMap.getEntry` was 15-30% of a monitor | A hash index beside the sorted inventory | Not measured alone |
| Encoding reports was 23% of a copy agent, and recording them 24% of a monitor | Each result is sent to a monitor once | Halves both by construction; not measured alone |
| Hashing strings one `charAt` at a time was 13% of a source agent | Bulk copy, and a cache of member-name hashes | The three-view projection took 2.5-3.3 µs before and 1.4 µs after, but in different harnesses and under different load |
| Five store threads spent 12% in Jackson's shared buffer pool, and 6% sorting names to find repeats | A parser factory per thread; a two-bit Bloom filter | 1.82 and 2.03 cores before, 1.36 after, at 500,000 applies/s |
| One byte per write for the frontier, plus 1.6 for deletes, is over the goal of 2 | Runs of consecutive positions | 2.6 bytes by calculation, 1.7-1.8 measured after |
| A cache miss per index update, serialized by the hashing between them | Batches of 32 that load their slots first | Not measured alone |
| picocli's reflection over every subcommand dominated `catchup status` | Build only the invoked one | 0.82 s to 0.57 s, with the load average falling from 42 to 22 |

## What failed, and wrong guesses

- **An ahead-of-time cache** for the command line gained under 10% over the class archive: picocli's classes are too
  old a format to be archived by either.
- **Raising the priority** of a full-size run on the shared machine starved everything else and still left the
  appliers behind. Figures now come from machines that run nothing else.
- **The first copy benchmark put all shards in one store**, and saturated that store's one thread at 400,000
  applies/s. A real host has five stores. One store beyond that rate has to be split into several `copies` entries.
- **An agent's memory looked like 150-370 bytes per record.** Its live heap was under 170 MB; the rest was a young
  generation that G1 had grown to 2.7 GB because it could. The heap needs a limit.
- **Memoizing the CEL filter** was planned, until the profile put it at 3%.

## What is left

The index does a second lookup per changed key when a round starts, and hashes the old and the new version for the
digest; the roofline does neither, and runs at half the load. JSON parsing is two thirds of a stored row's cost, and
Lucene's tokenizer nearly half of a source entry's. Going further means replacing those libraries.
That was built and measured: a JSON lexer (`6a5c814`) and a tokenizer for ASCII text (`52516ff`). Both were removed
again, because the project stays on well-kept libraries and writes each piece of logic once. Every verdict rests on
these two, and a second implementation could disagree with the one that the audited store uses.
