# A continuous history

## Problem

A source agent can judge a key that was written again above a copy's watermark only if it saw every version in between. A
model-run black-box check found ordinary events that broke that history:

- On PostgreSQL every restart and every DDL statement took a new snapshot. An intact copy that was 40 s behind was `UNKNOWN`
  until it caught up, and damage to hot keys went unnamed for over 130 s.
- On Kafka only the agent that served a copy knew its watermark. The standby kept five minutes, so a rolling restart made a
  copy that was ten minutes behind undecidable.

Reading the code showed four more: a new projection, a new password and a lost disk each rebuilt from the source, which for a
trimmed topic is permanent; and a checkpoint did not store that its shard began with a snapshot.

Unless a paragraph gives numbers, its alternatives were rejected by reasoning and not built.

## Who tells the standby what the copies need

- The copy agent could report to both source agents. That doubles its connections, and says nothing while it is down.
- Chosen: the source agents poll each other every two rounds for each view's last watermark, and store those in their
  checkpoints. The later report wins, not the lower, or one old report would hold the history for good. Reports are dated by
  age from the poll's start, so they get older on each hop and two agents cannot keep one alive.

A report used to expire with its session after ten minutes. It no longer expires: a copy whose agent is down needs the history
most. The price is that a dead copy fills `history_max_size` until its view is removed.

## Transfer

The reader asks (`requestTransfer`), because only it knows from where it can continue: a slot's consistent point, or a log's
start. A transfer before the reader opens would be too old for a slot that is created afterwards. The call is polled and does
not block, so one shard's download does not stop the others.

An agent that is asking offers nothing, or two agents whose temporary slots were lost together would wait for each other.

The peer writes an ordinary checkpoint to a file and streams that. Streaming from memory would let a slow receiver hold the
shard's lock. Commit times cross hosts as ages, never as wall-clock times.

## An agent that started without its peer

If the peer is unreachable, the agent rebuilds at once, since waiting costs verdicts. It then has less than its peer, for a
trimmed log permanently, and the next lost disk would be fatal.

The first plan was to close the reader, install the peer's state and reopen there. That interrupts every shard of the reader,
and with a temporary slot it needs a second transfer, during which the agent has no state at all. Chosen: load the peer's
state, append the agent's own entries above its resume point, and swap. The reader notices nothing, so this also works for a
plugin that never asks for a transfer. It is refused across a truncation, whose deletes cover only the keys that the agent knew.

Until then the agent refuses one round per 30, which sends the copy to the peer. Refusing every round would leave a copy that
cannot reach the peer with no verdict, where it could have a partial one. Both steps require that the peer's history reaches
the copy, or that the agent's own starts at a hole and the peer's earlier. With "the peer has more", two agents at `history_max_size` would chase each other, as each sees the other's older floor.

A stopping agent waits for a starting peer. An orchestrator that checks only the port stops the second agent before the first
has asked for anything.

A compacted log needed more, since an agent that resumes from its checkpoint asks for no transfer and meets its hole later. The stopping
agent now also waits while its peer lacks history that a copy needs, and polls on a new channel: the old one was still waiting to reconnect,
and took a listening peer for a dead one. The redirect is decided after the round has waited for the head, not at the last poll, and a new hole
restarts the intervals between redirects and transfers.

Four mechanisms were disabled together, and five cases of `ContinuousHistoryTest` failed: the standby's case (shared
watermarks), the redirect, both extensions and the quick restart.

## A new projection

- A second set of shards per projection needs its own reader for good, or a hand-over between readers at an exact position.
- Chosen: the running shard gets a column that is marked as not built, and its reader fills that for new entries. A temporary
  reader builds a donor shard, from which the older versions are copied. A version that the donor never saw becomes
  undecodable in that column, which the audit already treats as one undecidable key. DDL that changes a column marks the
  projections that read it in the same way, so it needs no second mechanism.

Checkpoints name their projections, so a restart or a transfer between two configurations takes the same path.

One trap: the history could not tell a delete from a write that every projection filters out. Undoing entries above a resume
point marked such a key as deleted, which was harmless until a new projection could select it. Entries now carry both flags.

The first version converted all shards between two reads. At about a second per large shard that would have made the running
views `source_agent_behind`, so it now converts for half a read interval, and reads in between.

## Lock times

One shard of 2M keys, 9M history entries and three projections (a checkpoint of 1.06 GB); three runs on an AMD EPYC machine
with a load of 24 on 32 cores.

| Step | Longest hold of the shard's lock | In all |
|---|---|---|
| Checkpoint or transfer: the index | 100 to 125 ms | |
| The history, in blocks of 8,192 entries | up to 2 ms | 0.5 to 3.4 s with the index; before, all of it under the lock |
| Adding a column | 0.7 to 2.1 s | |
| Backfill: marking old versions | 161 to 224 ms | |
| Backfill: copying | 40 to 72 ms | 14 to 15 s |

## Durable slots

Every checkpoint is now synced with its directory, and its resume point is acknowledged only afterwards. A connector's request
for a checkpoint bypasses the write budget: with 8 GiB of history that budget allows one checkpoint per 512 s, in which a busy
primary can pass its limit and drop the slots of both agents.

## Not done

- A checkpoint rewrites all the history that a copy needs. Immutable segments would write each entry once, and would make
  frequent checkpoints cheap while a copy is stopped.
- The history before a hole is dropped; only the positions of unchanged keys survive. Keeping it needs a history with several
  floors in the audit. A key that was inserted and deleted inside the hole leaves no trace, so marking the changed keys alone
  would blame a correct copy.
- A shard that moves to agents which all lack it is read from the source; its former agents are not asked.

## The events as built

| Event | What happens |
|---|---|
| An agent has no checkpoint, or the source no longer has the entries after it | It fetches the shard from its peer, at up to 128 MiB/s. It waits up to 10 s for a peer that is starting |
| No peer had the shard | It reads the source from the start. Keys that are known to be unchanged keep their positions |
| One agent lacks history that a copy needs and its peer has | It sends the copy to the peer, and fetches that history after 4 rounds |
| An agent is stopped while its peer is starting, or lacks such history | It first serves that peer, for up to 15 s |
| A round fails | The copy agent tries the next source agent, and reports the failure once all have failed |
| A new projection, or DDL that changes a column which a projection reads | A temporary second reader reads the shard for that projection. Its views are `rebuilding` meanwhile; the others continue. Versions that the source no longer has are undecidable in those views only |
