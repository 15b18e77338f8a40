# Design: a model-run review

A model that had not written the code followed one write from the log to a verdict, and searched the whole tree for
repeated runs of six or more lines, for members without a caller, and for method names without a verb.

The path is the nine steps of `docs/architecture.md`. It runs one way, except that known gaps return to a new source
agent so that their ages survive a failover.

| Found | Change |
|---|---|
| `MonitorState` also planned findings and issued their IDs | `FindingPlanner` does |
| `GapTracker` also built the group of untracked damage | `UntrackedRange` does |
| The tests of five modules, and the benchmarks, each chose free ports | `LoopbackPorts` in `testbed/ports` |
| The store journal had a restore operation that no store wrote, and the checker replayed it | Deleted. A restore is journaled record by record |
| One safeguard's patch no longer applied, so `scripts/test-safeguards.sh` stopped there | Updated |
| `reserveRoom`, `hasNewsSince`, `isScrubStuck` | `reserveCapacity`, `hasUpdateSince`, `isScrubStalled` |

## Left as it is

- Of 198 repeated runs, 188 agree only in shape: option declarations, constants and connector registrations. The literal
  ones are test fixtures, enumerations and the simulation's own list of faults, which must not depend on the testbed.
- `SourceShard` is the largest file. Its methods all keep one invariant, that the key index and the history describe
  the same state, and a split would expose the index's columns to the other half.
- `FollowedShard` holds both a shard and its sessions. A round yields the shard's lock and must notice that its session
  was discarded meanwhile, so the two share one monitor.
- The test for a loopback host stands in `config` and in the PostgreSQL connector, which may depend on `spi` only.
- The testbed parses durations and journals by itself, because the checker shares no code with the product.
- No hand-written replacement for a library was found in the product. The readers of RocksDB's WAL and of `pgoutput`
  have no Java library that works from outside the store's process.
