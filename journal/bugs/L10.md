# L10: A repair of 100,000 rows takes over 120 s, and a paused repair blocks the applier for up to 60 s

- IDs: L10
- Severity: D
- Status: fixed
- Test: the cases `repair-cut-off-from-subscriber` and `repair-cut-off-from-replica`; the durations are a benchmark

Listed by a model-run review of 04327ffc.

- **Trigger:** `repair` of 100,000 rows; `repair` paused in a transaction
- **What happens:** It exceeded 120 s, and was not rerun; the applier waits 30 to 60 s
- **Promise:** Repair
- **State:** Lead; documented
- **Evidence:** `journal/final-check-cases.md`, `docs/repair.md`

**Fix.** The applier waits at most 25 s, also without a key ([clients-r7-8](clients-r7-8.md)). The duration did not repeat in a model-run measurement at 7e88f690,
with `repair-subscriber-duration` and `repair-replica-duration` side by side on four cores. Figures are seconds, with the recheck and the 3 s of [remainder-r8-17](remainder-r8-17.md).

| Damaged rows | PostgreSQL | MySQL |
|---|---|---|
| 10, three runs | 5.6 to 5.7 | 10.6 to 11.1 |
| 100,000 at the default `--rate`, one run | 25.7 | 32.1 |
| 100,000 with `--rate 1000000`, three runs | 15.7 to 17.7 | 30.3 to 32.3 |
