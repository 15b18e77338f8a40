# clients-r10-8: `repair` cannot insert or delete a row in a MySQL replica that is over 20 s behind a busy source, and blames writes of that row

- IDs: clients-r10-8
- Severity: C
- Status: fixed
- Test: `DelayedReplicaRepairTest`
- Cases: `repair-delayed-replica`

Found by a model-run test of b0a39f4a. 04327ffc has it too, but names the applier as the cause.

- **Trigger:** A replica has a `SOURCE_DELAY` of 25 or 35 s, below the default `--timeout`. Other rows of the source are written.
- **What happens:** Absent and extra rows are skipped in each run, since "each attempt met a pending write of the key". Nobody writes them.
- **Promise:** `docs/repair.md`: keys are skipped only if the applier is behind by more than `--timeout`.
- **Repeats:** 2 of 2. The control, with a delay of 10 s, passes.
- **Cause (read):** `SourceBarriers.waitForApplierUnderLocks` waits for at most 20 s, also while the applier advances.

**Fix.** The wait under locks now ends when the watermark has not advanced for 1 s plus the lag, at most 20 s, or after 1 s plus twice the lag. So a blocked applier waits no longer than before.
The writer sends a statement with each poll, since the server ends a transaction that is silent for 25 s.

**Cost.** The rows of a batch stay locked for the replica's delay. If a delayed replica applies nothing for 20 s while a write is pending, the key is still skipped.
