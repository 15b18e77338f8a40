# Keeping a PostgreSQL source's history

## Problem

Every lost connection, restart and schema change took a new snapshot. A copy that was behind was then UNKNOWN until it caught up, and
damage to its rewritten keys went unnamed. The agents' side is in [continuous-history.md](continuous-history.md).
Options marked "not built" were rejected by reasoning alone.

## Resuming without the connector's own state

The scrub compares the table with a hash of each delivered row, and that index is not in the checkpoint.

| Option | Assessment |
|---|---|
| Save the index with the checkpoint | It must match the checkpoint's position exactly, while another thread writes that; a dropped column invalidates it anyway. Not built |
| Trust the first pass | A change that the feed omitted during the downtime would stay unseen for good. Not built |
| A digest of all rows in the resume token | The old hash of a row that is written before the pass reaches it is unknown. Not built |
| The first pass asks the agent for each row, and the token has the number of rows | Chosen. The number finds an omitted delete |

A durable slot reports no flush position between checkpoints. By the server's source (`WalSndDone`), a shutdown otherwise waits until the flush
position reaches the end of the WAL, which a slot that follows checkpoints never does.

## Columns

A subscriber cannot tell its own columns from the source's, nor a `char(n)` key from `text`. Rules that use only the copy's catalog fail:
a table restored by `pg_dump` has lost `attmissingval`, and a sink's table has other defaults. So source agents send the schema with their audit
replies, and end a round whose copy was read under another. The cost is a second scan at the start, if the schema changes how a copy is hashed.

`ADD COLUMN` changes every row without writing it.

| Option | Assessment |
|---|---|
| Rebuild the projection | Loses the history of the default view at the most common DDL |
| Scan, and append each row as an entry | The copy would need the columns as of its watermark, and rows written during the scan have no known version. Not built |
| Omit the columns that were added since this agent's snapshot | Two agents, or two readers of one agent, would disagree. Not built |
| Omit each member that has its initial value: NULL, or `attmissingval` | Chosen. It follows from the catalog alone, and each document states those values |

The last option works only if every copy is a table, because other stores do not receive the values. A dropped or renamed column still
rebuilds a view of whole rows. A stopped subscriber that has dropped the column holds rows that no fingerprint describes, so no scan could keep that history.

## Replaced TOAST values

The feed omits an unchanged TOAST value, and the table may have lost it before the agent reads. That version was undecodable, and a healthy
pipeline flapped to UNKNOWN. The value was either written since the previous read, and is cached, or is visible to a snapshot from before that read.
Two connections now take turns holding one. A single connection would leave a gap as long as the read, and two updates in a row often fall into it.

With each update followed by a replacement of the value, 1,424 of 3,048 versions were undecodable before, and none after
(`decodesEveryVersionOfToastValuesThatAreReplacedNonstop`). The cost is an `xmin` that is up to two read intervals old, only for tables that have large
values and no `REPLICA IDENTITY FULL`. Its effect on write latency was not measured.
