# K72: at peak load with failures, under 99.9% of verdicts are fresh

- IDs: K72
- Status: open, partly fixed
- Test: `ledgerfield-failures.yaml`; no expected failure, since it depends on CPU time

Found by model-run scenarios at peak load: 99.899% on several machines, and 97.1% at 73584b5f on one of 32 cores.
Four small scenarios have since had 81.9 to 99.8% on an [overloaded machine](K76.md).

**Cause.** Rounds that wait for a CPU end late. In those four runs, most of the other verdicts stated an age over 5 s, and the
rest were `UNKNOWN`. None broke P1 or P3. The limit of 99.9% is unchanged.

With 2M initial records, the stalest view was `kafka-log`; see [its measurements and changes](../kafka-log-connector.md#freshness-at-peak-load).
At 8c51d7ff, 99.70% were fresh on separate machines.
