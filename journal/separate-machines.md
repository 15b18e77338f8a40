# Testing on separate machines

**Problem.** On one machine, SIGKILL keeps the page cache, a partition is a proxy that holds bytes, and 600
agents do not fit. The checker also compared times from one monotonic clock.

**Design.** Every machine runs the same command with a host list and derives its nodes from the scenario.
Only this was built; the alternatives were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Control | A typed API that signals the machine's own nodes | A launcher that is sent command lines, which would be an unauthenticated remote shell |
| Time base | Journals are rewritten on the coordinator's clock: each write begins at the lower bound of the offset and ends at the upper bound. No rule of the checker changed | A tolerance in every rule |
| External faults | Four times per outage. The inner interval obliges `UNKNOWN`, and the outer one stops P2's clock | One interval: at 600 hosts a partition took 10 s to apply and 15 s to heal, so either choice of ends would blame a correct auditor |

The offset bounds were 10 to 16 ms wide for the worst machine of each run, against the checker's smallest
tolerance of 600 ms.

## What the runs found

The first run of `machine-failures.yaml` forgot no finding and gave no stale healthy verdict, but failed twice.

1. **A wrong lag, in 12,277 verdicts from 293 s on.** Once the history had dropped the initial records, a deleted
   one had no verified position, and the lag was measured from the watermark: 0.6 s where the truth was
   over 400 s. This needs a run that outlasts the five-minute history. The lag is now null if there is a gap
   and no verified position.
2. **A replaced monitor answered `no_quorum` for 34 s.** Ratis sets no keepalive, and keeps an append stream whose
   requests time out. The leader now reconnects to a follower that answers its status request but has
   acknowledged nothing for 3 s. The monitors' logs of that run were lost in its last power loss, so the cause
   was inferred from Ratis's source. `DeadConnectionTest` silences the connections: it passes in 28 s, and
   times out without the reconnect.

| Time until the monitor answers | Before | With the reconnect |
|---|---|---|
| After a replacement | 34 s | 4 s |
| After a one-way partition of 18 s | 12 s, 12 s | 3 s, 4 s |

The second run, with the same scenario and faults, passed. Only a leader reconnects; a candidate's vote
requests can still wait on a silent connection.

The runs with 60, 200 and 600 hosts passed at the first attempt. Ten times the hosts cost a monitor 22% more CPU
time, and a source agent 2.2 times as much. `docs/performance.md` has the figures.

## Peak load on 15 machines

The coordinator and the three machines with a broker and its agent had 8 cores, and the monitors and the eight
copy hosts 4. All damage was detected, and P1 to P4 held in each run.

| Scenario | Writes/s | Fresh verdicts | p99 of skips, engine damage | Result |
|---|---|---|---|---|
| `ledgerfield.yaml` | 100,000 | 99.891% | 5.0 s, 5.8 s | Failed the 99.9% limit; nearly all old verdicts were in the first 30 s |
| `ledgerfield.yaml`, later build with TLS | 97,188 | 99.562% | 6.1 s, 6.6 s | Failed that limit; the source fell behind the load (write p99 25 s) |
| `ledgerfield-failures.yaml` | 99,227 | 96.9% | 8.2 s, 9.8 s | Failed that limit, and 86 times `wrong_lag` |

The cause of the old verdicts was not isolated. In the run with failures the source was overloaded too (write p99 17 s).
The `wrong_lag` verdicts were all for the restarted
broker's replica of the hot shard, which was reported 30 s behind more than 30 s after its return. The checker
assumed that a broker has caught up by then. After a source agent's restart,
about 4,000 view-shards, the number of its broker's replicas, stayed `UNKNOWN` for two minutes.
[kafka-log-connector.md](kafka-log-connector.md#restart) has the causes and fixes of both.
