# A slow source agent, and overload

All runs are model-run. The small ones had four cores of a busy machine, with C1. The large ones had 15 virtual machines, 20,000 view-shards and 100,000 writes/s.

## Problem

Twice, a flood on separate machines left thousands of view-shards `source_agent_behind` for minutes ([scale-r7-4](bugs/scale-r7-4.md)). One machine had lost 30% of its time to its host, so we all took it for a lack of CPU.
**That guess was wrong:** the agents were nearly idle, and their readers were stuck in a lookup. But an agent that really lacks CPU time had no remedy either. It kept its shards, and its standby, which follows it, was just as late.

`pause` with `cpu_fraction` makes that repeatable. It stops and continues a process, since a cgroup needs root. The need is measured without the compilers, which are up to half of a short run's CPU time.

## Designs

| | Stay (`237c9456`) | Take over (`c6edbfa2`), chosen |
|---|---|---|
| One slow agent, simulated for 120 s | 103 s without a fresh verdict, in a run whose probes were all lost | Under 5 s, in 30 runs |
| The agent of the hot shard has a third, for 60 s; 600 view-shards | 17 s in a row, 97.4% fresh; stale for only the first 25 s | At most 4.0 and 6.4 s in a row; 99.85 and 99.87% fresh |
| Another agent has a third | 2.0 s, 99.64%: it sheds early rounds and keeps up | Not run |
| All have half | Hot shard 53 s, 99.2%; no move | Hot shard 53 s, 94.9%; no move |
| One has a third for 120 s, large | 174 s, 93.5%, at `04327ffc` | 9.7 s, 99.93%; its five peers read the source after 2 to 3 s |
| All have half for 60 s, large | 105 s, 85.1%, at `04327ffc` | 82 s, 83.8%; no move meanwhile |

Each cell is one run, unless it has two figures. The two small runs with all agents slow are not comparable: the measured needs, and so the limits, were 17% lower in the second.
The refused probes of a general overload cost no loop an event, but their share of that difference was not measured.

The copy agent asks, because only it sees a round from end to end. The peer decides, because only it knows whether it has room.

| Rule | Why |
|---|---|
| A long evaluation is no reason to move, unless the agent is starved | It would take as long at the peer, and the view-shard would move back and forth without a result |
| The peer must not be starved, by `StallMeter` | With half of their CPU time, agents without a hot shard stay current on larger batches. Their heads alone would show room that they do not have |
| For a peer that is not starved, it must be current on another shard of that server | Otherwise each large PostgreSQL transaction would start a second WAL sender, against P5 |
| Such an attempt lasts 10 s, and is repeated after two minutes | One slow broker of many leaves a peer's own shards current, so every standby would read from it for good. Found by reasoning |
| A return needs the same proof, and each relapse doubles its delay | A slow agent may be current only while it has no rounds |
| If both agents are late, the view-shard returns without a proof | Two readers of everything could otherwise sustain an overload that one would end |

`StallMeter` counts late timer ticks. Rejected by reasoning: the ratio of a thread's CPU time to its wall time, which misses the wait in a run queue before short work, and `schedstat`, which misses a stop and exists only on Linux.

**What failed.** At first the source agent timed a round from its arrival. In a starved process a frame also waits before that, and after the reply. Some view-shards stayed just under the threshold for 20 s,
so the copy agent now times the rounds of an agent that says that it is starved. Others had no reply for 10 s, so a reply to any view-shard of the store now counts. Neither change was measured by itself.

## What stands in the way

After a general overload, most view-shards were fresh within seconds: the 10 s after its end had an eighth as many stale samples as the 10 s before. **The hot shard took 22 s, against a goal of 2 s.** Its reader had to work off a backlog
of up to a minute at 30,000 writes/s, and the standby, which follows it, was no further. That standby began to read the source 7 s after the overload.

Five skips in that shard were named after over 60 s; one of second 71 was first read at second 143. A Kafka partition that is behind kept one head to reach, and took the newest as its next one. So a round that had just missed that head
waited for the whole backlog, and so did the standby's feed. It now keeps one for each half second. That follows from the code; the gain was not measured.

In the large run with one slow agent, the brokers fell behind the load from second 170 on, and from second 184 all standbys read the source for other agents too. Whether probes or failovers caused that is unknown. The limit of 10 s came later.

## Overload must not hide a finding

The simulation stopped and continued nodes in fixed cycles for 600 s, with a lost record or a skip.

| Overload | Before | Now |
|---|---|---|
| Both readers need 4 to 40 s for a head | A lost record after 12 to 102 s | Not run again |
| The source agents, the copy agent or the monitors stop together for up to 20 s at a time | After up to 20 s | Not run again |
| The two source agents run in turns; 44 cycles | **Never, in 14** ([turns-r9-1](bugs/turns-r9-1.md)) | Never in 2, which give each under 2% of the time in stops of over 15 s |
| The monitors run in turns, or only while the copy agent does not | Never, in most cycles with stops of over a second | The same |

A stop of over a second exceeds the election timeout, so those monitors probably have no leader for a whole call. That was not traced, and not tried on processes.
