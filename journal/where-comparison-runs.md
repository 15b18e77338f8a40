# Where comparison runs

## Problem

At full scale the fleet commits 120M writes/s, and each is applied to five copies. Some process must
hold what is expected, and some process must see what is stored.

## Options and prior art

| Where | Prior art | Verdict |
|---|---|---|
| In a central checker that reads both stores | MongoDB migration-verifier (about 15,000 writes/s), Veridata, scrutineer | Half of one hot shard per checker. Documents also cross the network |
| In the monitors, from digests that both sides push | Uber Chaperone, with counts | The expected digest depends on the copy's frontier, so monitors would need the change history: 120M entries/s through three or five machines |
| Inside the store or the applier | CockroachDB, etcd, Venice | Needs changes to the user's code, sits on the write path, and checks what was applied and not what is stored |
| On the copy host, which reads the source log again | TiDB DM validator | Five more consumers per shard, and every copy host parses whole documents. One default Kafka consumer already raised the per-second write p99 by 70-90% |
| Between peers | Riak, ScyllaDB | Capacity grows with the fleet. Chosen |

## Decision

The **source agent** judges. It has the history, which is what says up to where a key was correct and
whether anything can be in flight. The **copy agent** opens each round, because it knows when its
snapshot is consistent, and it relays the result. **Monitors** collect one report per host: 600
requests per interval, not 20,000.

- The source agent waits for a head that was read after the snapshot arrived. That adds up to half a
  round interval, and means that anything the copy holds above the head was never committed. Judging
  at once against the last head would blame a copy that is merely faster than the agent.
- Heads are read twice per round interval for all shards together, not once per request, so the load
  on the source does not depend on the number of copies.
- Gap timers run on the source agent, per key. Running them in the monitors would survive failovers
  for free, but monitors see only ranges in a flood, and would confirm young keys together with old
  ones. Ages travel instead: a new session inherits them from the copy agent, and a restarted copy
  agent gets them from the monitors.
- A copy agent stays with the source agent that last answered. Both agents of a shard ingest all of
  it anyway, so moving back would only cost a session restart.
