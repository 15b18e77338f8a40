# Peak load: no baseline yet

No commit has passed `ledgerfield.yaml`, so none is tagged `baseline`. Every run on machines of its own failed only the
freshness check. `docs/performance.md` has the three runs of `902f3b6` on one machine, and `separate-machines.md` those
on fifteen.

| Samples that were not fresh, at `902f3b6` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Allowed (0.1%) | 10,100 | 10,300 | 10,300 |
| In the first 30 s of load | 246,489 | 255,125 | 10,622 |
| `no_quorum`, about 160 s into the load | 0 | 139,971 | 35,331 |

The first runs of the write path compete with the JIT compilers of every process, which is a guess at the first cause.
The second has no explanation yet; the next step is a garbage-collection and Raft log of the monitors at that time.
