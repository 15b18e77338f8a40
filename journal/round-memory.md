# The memory of rounds in progress

All runs are model-run, on four cores of a busy machine.

**Problem.** The limit of tracked keys bounded what a source agent keeps between rounds. Within a round, each view-shard could add 10,000 deviations for its cursor, 4,096 for a sweep, and one for each of up to 524,288 overrides.
A loop runs the steps of all its rounds in turn, so their peaks add up. Losses in 200 tables then [exhausted the heap](bugs/overload-r10-1.md).

**Wrong guesses.** The first blamed the sweep alone, although each deleted row is an override. The second blamed the overrides for the crash that an update of intact tables causes;
a histogram showed [PostgreSQL's feed](bugs/overload-r10-6.md) instead.

| Option | Result |
|---|---|
| Admit only a few large rounds at a time | Not built. A round that narrows waits for the copy agent, so one slow host would hold up all others. Waiting snapshots take heap too |
| Give those additions no allowance beyond the shared limit | Not built. During a flood elsewhere, every busy view-shard would begin a new session in each round |
| **Chosen:** a further, transient eighth of the limit, which rounds return at their end | Sweeps may take only half of it. Each addition has 256 keys without a reservation |

Overrides that do not fit are skipped, and narrowing finds them, as it already did beyond 524,288. The messages are bounded by their sender: the open rounds of one store share 65,536 overrides, beyond 512 each, and only the first may exceed that.

The first attempt, with a quarter, 524,288 and 1,024, still exhausted 256 MiB. Its histogram had 298,000 deviations, 450,000 stored records, and 61 MB of the connector's row index.
It also showed about 490 bytes for a tracked key, where the limit assumes 400.

**Costs.** A round with over 256 overrides or new deviations makes a few atomic updates. Bulk writes of many tables at once are verified by narrowing, which takes more round trips.

**Not bounded.** A copy without a watermark sends every write, since the inference needs them all. Each store has its own budget of overrides, whatever the source agent's heap.
Deviations that are correct, as in a copy that is ahead of its watermark, have no limit across rounds.
