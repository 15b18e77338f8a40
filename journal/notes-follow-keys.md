# Notes follow the keys

## The problem

Model-run tests lost notes in eight ways (record-r7-9, record-r7-10, operator-r7-2, tables-r7-3, tables-r7-4, L22, K54). They had two causes:

- The copy agent's second copy of a finding was a field of a group in a gap table. It vanished with the table (a new seed, projection or
  option, a rename, a move), and with the group (an adoption that emptied it).
- A finding that ended without a repair forgot its keys, so no later finding could be recognized as the same damage.

## The design

1. **The agent keeps each finding until the leader releases it** (`FindingKeeper`), in a file that no setting invalidates. It does not
   ask why a finding has left its results. It returns it, and the leader commits it if the log lacks its group (`FindingRestorer`).
   It also keeps those that the leader sends while a view-shard has no result (`SecondCopyPlanner`).
   From there on, adoption, `TableMoves` and merging treat it as any other finding, so a new seed or a rename needs no rule of its own.
2. **An archived finding keeps its keys** (`FindingArchive`, 16 MiB). A finding of the same view and shard number with one of them inherits
   its notes and first-seen time, whichever of the two is committed first. So does a table that takes the name of one whose finding has moved.
3. **A key that leaves the source's table without an entry is not repaired** (`KeyTransition.markDepartures`). In a named table, its finding
   is archived; if other keys remain, the departed ones are split off as an archived finding.

## Options

| Question | Options | Choice, and why |
|---|---|---|
| How does a note outlast a new seed? | Read the gap file under other bindings; a file of its own | Its own. The old binding is not known after a restart, and a rename or a move has no gap table to put it in |
| When may the agent forget a finding? | After a time; when it reads the repair; when the leader says so | The leader. A time either revives repaired findings or loses notes during a long outage, and an adoption also empties a group |
| Is an equal key in another table the same record? | Always; by a hash of the row; by a list of partitions from the connector; only if it was never correct there | The last. Most tables have the key 1. A hash fails for a row that is written meanwhile, and a list of partitions helps neither MySQL nor a re-created table |
| Was a key that a snapshot lacks deleted or moved? | Ask the connector; call it `unresolved` | `unresolved`. It is true either way that no read showed a repair |

## What went wrong on the way

- An archived finding was released at once. `NoteDurabilityTest` then lost a note in a rename with a new history, followed by an old
  monitor disk before the successor had opened. The agent now keeps it for an hour.
- The first fix of record-r7-2 still said `MISSING` twice. A restored key counted as a known gap, so the copy seemed past the source's
  snapshot, and the key was judged against it. And a follower, whose evidence was a round older than the leader's, trusted the finding,
  as did a monitor that replayed its log after the evidence had arrived.

## What remains

- A later finding of an equal key inherits wrongly if that key was corrupt from its first write, or was wrong when its table was first read. If the archived finding's table is
  still audited, "later" means first seen after it.
- Once a group has lost a key to another table, keys that are repaired later are archived as `unresolved` too.
- A finding that lists no keys is matched by its table's name or its record count.
- An agent that has left the monitors' file, or is only a source agent now, is not asked for its findings.

## Cost

One thread and one file for each agent, written at most once a second after a change. Each response lists 8 bytes for each detached finding.
A result without groups costs one lookup in a hash map. Snapshots and backups have version 5.
