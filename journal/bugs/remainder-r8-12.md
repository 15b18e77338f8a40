# remainder-r8-12: A sink's own surrogate key is not detected behind a `json` topic with declared fields, so a row under a wrong key can pass

- IDs: remainder-r8-12
- Severity: A
- Status: fixed
- Test: `SurrogateKeyTest` of both connectors

Known by reading; it remains of [connectors-r8-3](connectors-r8-3.md) and [connectors-r8-10](connectors-r8-10.md).

**Cause.** Both checks compared the copy's key with the source's columns, and such a topic states none.

**Fix.** A generated key that is no declared field is refused if the table has another unique column that no field compares. A sink needs that column to find its row.
If it is a field, a wrong value in it is found. A composite key's text never equals a generated number, so such a view never matches, and is `UNKNOWN` already.

Refusing every generated key would refuse the usual sink, which was created with the source's DDL, and stores the source's number.

**Cost.** A sink with the source's `serial` key and an uncompared unique column must name its key once. With a table as its source, such a copy is `UNKNOWN` at the agent's start until the first reply.
A sink that only inserts, and has no unique column, still looks like the usual one; the column with the source's key is then outside the projection.
