# L7: On a busy machine, a flipped bit was once named after 73 s

- IDs: L7
- Severity: C
- Status: open
- Test: none yet

Listed by a model-run review of 04327ffc.

- **Trigger:** `auditor-disks.yaml` on a busy machine
- **What happens:** A flipped bit was named after 73 s
- **Promise:** P2
- **State:** Lead
- **Evidence:** `journal/unconfirmed-leads.md`

Not reproduced. The scenario has 8 shards and no flood, so [the work on floods](../flood-cost.md) does not explain it.
