# K32: a sink column that was backfilled without events is `corrupt`

- IDs: K32
- Status: not a bug
- Test: none

A model-run review found it, by reading.

The column is part of the view, and the rows hold a value that no entry of the source has. That is the definition of `corrupt`, and
P1 forbids `CAUGHT_UP`. The fault case `partition-column-damage` makes the same change, an `UPDATE` of an added column without an event,
and requires that it is reported. A backfill through the source has events, and a column that only the sink maintains belongs in
`excluded_columns`.
