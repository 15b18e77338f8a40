# Naming the field that differs, and paths that resolve nowhere

## Problem

A model-run trial of ordinary pipelines showed three faults of one kind: the auditor knew that a row hash differed, or did
not, and nothing more.

- A `corrupt` record never said which field was wrong, so a wrong type or path looked like damage to every row.
- A field `event.action` was read as a nested path in the source and as a literal name in the copy. With nested documents
  on both sides, every record was corrupt. A misspelled field was absent on both sides, and so always equal.
- `explain` answered a mistyped key with `CAUGHT_UP` and exit code 0.

## Naming fields

| Option | Why not, or why |
|---|---|
| Keep a hash for each field in both indexes | 8 bytes per field and record, for a question that is asked about a few records a day. Whole documents have no bound on their fields |
| Scan the copy again with one field at a time, as `check-config --sample` did | One scan of the shard per field, and nothing for whole documents. Removed |
| Wrap the `RowHasher` and record its calls during a read | No new method for connectors, but the calls do not show where a row ends |
| **Read the one record on demand** | Chosen. No memory, and it works for whole documents. Each connector needs one more method |

None but the second and the last was built, and nothing was timed. The costs of the choice:

- It compares the record as it is now, not as the audit saw it. After a repair the answer is "No field differs now".
- `explain` now reads stores. A source agent runs two such reads at once, and shares a document between the views of one
  question for 2 s. A copy is read on its own thread, for at most 300 ms between two rounds. A correct record costs a read
  of the source only, and only in a view that declares fields.
- Monitors see a hash for each field and know the seed, so a monitor could guess a field that has few values. The API
  shows names only.

## Paths

A dot is tried both as a separator and as part of a name, the longest name first, by one class on both sides. An option to
choose between the two was rejected: OpenSearch treats them as the same field, and a default that is wrong for half of the
users gives wrong verdicts.

A path that no source record has is a `configuration_mismatch`, whatever the copy holds. Asking the copy too would change
one case only: the copy has the field and the source never does. That is a wrong `from` far more often than damage, and
`UNKNOWN` is safe for both. The price is that a field which is legally absent from every record needs `optional: true`.
A member that a filter guards with `has()` cannot be checked without a schema, since "no record is deleted yet" and
"`deleted` is misspelled" look the same.

Each shard keeps one flag for each path, in its checkpoint. Without that, an agent that resumed and then read one record
without a rare field would report a mismatch.

## Secrets

The password leaked through the JDBC driver's own logger, so fixing the connector's message would have fixed one case.
Logs, command errors and reported problems now pass one filter. Redacting every `${env:}` value was rejected, because host
and topic names come from there too and errors need them.

## What went wrong

The first version of that filter was used by the client commands, whose class path has only a few jars. The tests run with
the whole class path, so they passed, while every client error ended in `NoClassDefFoundError`. `ArchitectureTest` had
objected, and moving the call behind another class had only hidden the dependency from it.
