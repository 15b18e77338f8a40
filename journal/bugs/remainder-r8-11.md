# remainder-r8-11: A generated PostgreSQL column that the log omits makes a copy `UNKNOWN`, unless the copy generates it by the same expression

- IDs: remainder-r8-11
- Severity: C
- Status: open
- Test: ComputedColumnVerdictTest.comparesPlainColumnWithUnpublishedGeneratedOne (expected to fail)

It remains of [clients-r7-3](clients-r7-3.md), whose fix ends the false `CAUGHT_UP`. The scrub should compare such a column.

**No fix was built.** The verdict names three remedies. These designs were rejected by reasoning:

| Option | Why not |
|---|---|
| The source agent looks up the column after each write | One query for each write on the source, against P5 |
| The copy's scrub evaluates the source's expression on its own rows | It runs SQL on the copy that the source table's owner has written, with a role that has `REPLICATION`. It needs a proof, on the source, that the expression has only built-in functions |
| Prefer a publication that has generated columns | Every copy would then have to publish the column too, also one that generates it |

The second is the one to try, with the `pg_depend` test of the [index lookups](L19.md).
