# Upgrades from 04327ffc, and notes in combined procedures

Model-run tests of 18d487a9 on separate processes. The finds are [operator-r10-1](../bugs/operator-r10-1.md) to [operator-r10-7](../bugs/operator-r10-7.md).
04327ffc fails the cases of 1 and 3 too, and passes that of 5. It has no inheritance between tables, which 2, 6 and 7 concern.

## What passed

Each run took place once, with writes, open findings and notes. A recorder checked each monitor's verdicts and list.

| Subject | Runs |
|---|---|
| The upgrade cases, from 04327ffc | Rolling with PostgreSQL; rolling with a trimmed topic under 4,600 writes per second; going back; restoring its backup |
| Rolling, with a lagging copy | 15 PostgreSQL tables with `numeric` and float keys, without keys, and with generated columns; 9 MySQL tables with `JSON`, `ENUM`, `BIT` and spatial columns. No verdict was wrong, and `repair` closed every finding. Both showed operator-r10-4 |
| Debezium and its JDBC sink, trimmed | 12 column types, rolling; a decimal key, all at once. Each then with an empty copy agent |
| A joined view with a lookup within a collection | Rolling, during a pause. Nine routes and the metrics lost no field, and eight commands of both releases had equal exit codes |
| `restore` | 14 kills at its first files, each followed by a second `restore` |
| Three random events | 69 combinations of a lost or old disk of any role, a restore, a move, a seed, a projection, a renamed, exchanged, rebuilt or repartitioned table, and a replaced monitor. They showed operator-r10-2, 3 and 6 |
| Chosen events | About 50, also with MySQL, with a store or the source agent down, during a pause, and with a finding of 5,001 keys |

## Seen once, without a case

- After a new seed, an empty copy agent and a detached partition, the archived part of a finding had no key and a count of 2, and the partition's finding inherited nothing. Five repetitions passed.
- A table of 300 MiB was `source_unreachable` for a second between its re-read and its snapshot, after a partition was detached.
- A removed monitor that still ran with the only log kept three restored ones at `no_quorum`. The manual says to stop all monitors; see operator-r8-3.
- After an upgrade has changed the hash of a row without a key, its finding closes as `unresolved` after a true repair.
- MySQL scans a table again whose `ENUM` has an emoji, which the changelog does not say.

## Leads

- Between the archiving of a finding and the opening of its successor, a list is complete and lacks both. That took 1 to 3 s, and should take as long as the new table's first read.
- Not run: upgrades with OpenSearch, Lucene and RocksDB copies, with `security`, and with Protobuf, Avro or JSON Schema records whose decoding has changed; the backups of earlier releases than 04327ffc; alerts.
