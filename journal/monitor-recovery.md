# How a monitor returns with an old or empty disk

## Problem

Raft assumes that a node keeps what it acknowledged. In an experiment with plain Ratis 3.3.1, A and B held a
committed entry, A was down, B returned with an old disk and C lagged. B and C elected a leader and the entry
was lost; A then ran on with a diverged state. The same happened with two empty disks. An old disk is a valid
disk, so a restart with an intact one must be treated in the same way.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Rejoin under a new peer ID on every start | Needs a majority that has not restarted, so a power loss of all monitors never ends |
| Copy a peer's state before Ratis starts | An uncommitted last entry may be committed, and is in no snapshot |
| Wait for every monitor | Safe, but with one of three down, any restart stops all answers until it returns |
| Learn a floor from the monitors, with agents as witnesses when one is absent | Chosen |

## Design

`RecoveryRule` yields a `RecoveryFloor`: the highest term and last entry among responders that are sure to
cover whatever this monitor did before. The monitor stores that term, votes only for logs that reach that
entry, and neither stands for election nor counts in reads until its own log does. It may vote before it has
caught up; otherwise a majority of wiped monitors could never elect the intact one.

Witnesses are told before the append, not after the commit, so no client can read an entry that they have not
been offered. The cost is one round trip per batch, and a wait for the absent monitor if the announced entry
was never replicated. Their record is in memory on purpose: a restored disk cannot make it old.

When every disk is behind the witnesses, waiting would not bring anything back. Agents still hold the confirmed
gaps, so the monitors continue, skip the witnessed finding IDs and withhold each verdict until it is rebuilt.

## What Ratis needed

- It has no hook for votes. A gRPC interceptor (`RecoveryGate`) refuses incoming messages, and the call that
  pauses elections covers outgoing ones. A vote request to itself is the only way found to raise the term.
- A candidate discards the votes of empty logs, so the gate removes the voter's last entry from the reply.
- A leader never lowers a follower's match index, and on an idle log never resends what the follower lost. A
  follower that has not caught up after 2 s raises the term once, which forces an election.
- Commit metadata entries are off, because they would take the index that was announced.

## Mistakes

- `setConfigurationAsync` blocks, and never returned when the leader removed itself; a test hung. Appends block
  in the same way. Both now run on their own thread, and a leader hands over before it is removed.
- The gate first refused every leader below the floor's term. The simulation showed that such a leader then
  never learns the higher term, while the monitor, being behind, never starts an election.
- The first restore wrote a snapshot into an unformatted directory, which Ratis formatted and so emptied.
- Restarting Ratis inside the process first kept the applied state, which a log without a snapshot would have
  been applied to a second time. Found by reading the code.
