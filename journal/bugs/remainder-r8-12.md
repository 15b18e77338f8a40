# remainder-r8-12: A sink's own surrogate key is not detected behind a `json` topic with declared fields, so a row under a wrong key can pass

- IDs: remainder-r8-12
- Severity: A
- Status: open
- Test: none yet

Known by reading; it remains of [connectors-r8-3](connectors-r8-3.md) and [connectors-r8-10](connectors-r8-10.md).
