# K99: after overlapping faults, skips were named late

- IDs: K99
- Status: fixed
- Test: `RestartedCopyAgentTest`; `overlapping-faults.yaml`

Found by two model-run testbed runs. In one, a skip was named after 89.5 s: four copy agents restarted, one with an empty disk, and a
copy host was cut off for 27 s. In the other, of 2,300 view-shards, 153 skips were in no finding after 61 to 63 s on P2's clock.

**Cause.** A restored gap's age omitted the time from the process's start to its first round, in which the agent reads the store. P2's
clock runs then. It also omits up to 4 s between the last backup and the crash. `overlapping-faults.yaml` has the same faults for 240
view-shards. There, scans took 2 to 4 s, and two restarts delayed skips to 75.4 s, of which about 18 s were outages. With scans of 10 s, the
simulation misses the deadline.

**Fix.** The time since the table's restoration counts for an unchanged record, up to a tenth of `gap_timeout` before the timeout. The
key may have been correct meanwhile, so the rest must be observed.

**The second cause.** Each crash lost the age since the last backup, up to 4 s: with 18 crashes, 3 s apart, the simulation missed the deadline.

**Fix.** A saved table has the source agent's wall clock of its last round. The first round after a restoration adds the time since then, but at most 5 s more than the new
process has run, which bounds the effect of a skewed clock and of a long outage. More frequent backups would still lose a round per crash, and cost bytes for every gap.

**Cost.** 16 bytes per backup. Up to 5 s of an outage count towards an age. A gap that begins during a restart is first read after the scan.
