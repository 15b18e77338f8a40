# The deterministic simulation

## Problem

The unit and property tests drive one side of the system at a time. The promises depend on how a copy
agent, two source agents and three monitors hand gaps to each other while they fail, and a testbed run
takes minutes for one interleaving.

## Decisions

- **Inject clocks into the agents' per-shard classes** instead of modelling failover again. Two of the
  bugs below were in the hand-over that these classes perform.
- **One view-shard with few keys, and tiny limits.** A history of 32 entries and a key limit of 6 reach in
  seconds the states that need millions of records in production. Most bugs were there.
- **Tie each verdict to the exact read behind it**, by labelling results in the free-form name of the
  source agent. P1 and P3 then need no tolerance.
- **A Raft model whose leader sends its whole log**, as an immutable list. It needs no log matching, and
  still loses entries when a monitor votes from an empty disk.

## Bugs found

The first 2,000 seeds had 33 failures, in the product, the oracle and the Raft model. The last bugs
showed in about one seed of 10,000.

| Promise | Bug | Fix |
|---|---|---|
| P4 | A restarted copy agent reached a new tracker before any monitor had sent it the findings. The key was beyond the history, the result was complete without it, and the finding closed as repaired | A result with a deferred key is not complete |
| P4 | A range finding shrank to the part that a new tracker had confirmed; the rest had changed from corrupt to stale, because that tracker's history was shorter | Unmatched content inherits across kinds, and a range does not shrink while part of it is unconfirmed |
| P4 | After a failover and back, the first tracker resumed with positions that it had frozen earlier, and closed its successor's findings as repaired | A tracker that is told of a finding it lacks is replaced |
| P2 | A delete in flight, whose entry the history had dropped, counted as never written and was confirmed after 1 s | It is dated from the last dropped entry |
| P2 | A failover to a longer history read as the key moving forward, and restarted its age | The same stored record keeps its age |
| P2 | The copy had stated a key absent and then written it, at a position that the history had dropped. The stale statement confirmed a false finding | Such a position voids all statements |
| P2 | A copy behind the history was blamed for an entry above its watermark | The key is undecided |
| P2 | Monitors returned only one unconfirmed gap to a restarted agent: they were keyed by ID, and all have ID 0 | They are listed, not keyed |
| P2 | The agent ignored the monitors' gaps if its first round finished before their first poll, and a tracker kept only the last list that it was given | Accepted for 10 s; three lists are kept |
| P2 | A key whose every write is dropped moved out of its range, and lost its age in a failover | Matched by the first entry that it lacks |
| P2 | Gaps beyond the key limit started at age 0 when they got room, so a flood that was partly overwritten was not confirmed within 60 s | They inherit the age of the untracked range |
| Status | `CAUGHT_UP` with a true lag of 11.6 s: the entry had left the history, and the lower bound was 3.6 s | `UNKNOWN` (`history_unavailable`) |
| Status | `LAGGING` for one round after a copy agent's restart, with an old gap at age 0 | `UNKNOWN` (`rebuilding`) until the monitors' gaps are judged |
| Status | `LAGGING` at the end of a flood, with old damage at age 0 | No verified position while an untracked range exists |

## Wrong guesses

- The first oracle restarted a gap's age whenever the watermark dipped. The age belongs to the key.
- It also counted a gap that a source write healed between the read and the judgement.
- The first recovery model let no monitor vote before it had caught up. After a restart of all three,
  only one could, and nobody was elected. It now uses the product's `RecoveryRule`.
- With that rule, a model that dropped a stale leader's messages left a monitor out forever if it had
  restarted with a higher term: the leader never learned of that term. The product's gate had the same
  flaw; both now reply with the term.
- The Raft model counted a vote for an earlier process, which made a wiped monitor the leader of its old
  term. One seed in 100,000 showed it.
- Eight seconds were assumed to cover recovery from a network fault. A lost narrowing call holds its
  view-shard for the 15 s of its timeout, although the other source agent is idle. That is unchanged.
