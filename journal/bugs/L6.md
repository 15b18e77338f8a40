# L6: On starved cores, or after all disks are lost, some gaps are not listed for up to 100 s

- IDs: L6
- Severity: C
- Status: open
- Test: none yet

Listed by a model-run review of 04327ffc.

- **Trigger:** Starved cores; or all disks lost, then an old one
- **What happens:** 198, 122 and 26 gaps were never listed, for up to 100 s on P2's clock
- **Promise:** P2
- **State:** Open
- **Evidence:** `journal/final-check-independent.md` (7013, 7014, 6156)

A later model-run reading of the gap table found no cause there: a failed round or a new session does not mark a key as written, so it costs no age. A gap's age begins with the first
round that sees it, so 45 s follow however late that is. The starved runs were not repeated after [the work on floods](../flood-cost.md), and their records have no stages.

Two causes could keep a gap unlisted under overload, and are fixed: [lookups that never ended](scale-r7-4.md), which fits the compacted topic of 7014, and [agents that ran in turns](turns-r9-1.md). None of the three seeds was run again.
A key that the copy keeps writing also ages by at most 4.5 s in a round, so rounds of 10 s take 100 s to confirm it.
