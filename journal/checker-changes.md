# Changed checks: a model-run review

A fault test may be replaced only by one as strict, and a model that did not write the change must check that. Each
row compares the old check with the new one.

| Commit | Change | Was the old check wrong? | Strictness |
|---|---|---|---|
| `3007428` | A broker's replica is judged by its sampled log end offset | Yes. It assumed that a replica never trails; [a throttled one did](kafka-log-connector.md) | Kept for a replica that does not trail; a failed sample counts as not trailing. A trailing one gains bounds on its verified position and lag. Its lag may be overstated by 5 s, the age of a checkpoint, beyond the usual 2 s. No test fixed that bound or its expiry; three cases now do |
| `4e9ee69` | Findings in `search` are checked after a bit flip too | It was lenient | Stricter |
| `4d6660a` | The appliers stop before the final comparison | Yes. A lagging store changed between the reads of its rows and its journal | Kept. They stop after the recording, and every difference must still be predicted |
| `319edeb` | Smaller young generations for brokers, copy hosts and the runner | No check changed | Limits, workload and seeds are the same |
| `a84a3d4` | After a restart without a witness, tests expect `no_quorum` with the same findings | Yes. Intact disks and old disks look the same then, so any other answer can break P4 | Partly lost, and restored below |

`a84a3d4` also returned `auditor-disks.yaml` to the build. It lost these checks:

- Two tests no longer showed that the monitors answer again. They now let the agent report, and expect the same findings.
- The test of restored evidence expected `UNKNOWN`, which the rebuild now gives by itself. It now also expects the
  underlying reason.
- An assertion about a suspected loss was deleted instead of reversed.
