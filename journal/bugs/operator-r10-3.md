# operator-r10-3: After a restore, the finding of a partition that was detached since the backup closes as `repaired`

- IDs: operator-r10-3
- Severity: B
- Status: open
- Test: its case, which is expected to fail
- Cases: `restore-after-detached-partition`

Found by a model-run test of 18d487a9. It breaks `docs/api.md`: `repaired` means that "a later read showed the records correct". It showed 4 of 4 times with a finding that has no other keys, and the control passed.
The finding of the partition stays open, so no verdict is wrong.

**Cause.** Not shown yet. The copy agent has forgotten that the group's key has left the table.
