# gap-r6-2: without a watermark, a record that is lost with its copy agent's disk, seconds after it was first verified, counts as late

- IDs: gap-r6-2
- Severity: C
- Status: fixed
- Test: SimulationTest.confirmsALossThatOnlyTheMonitorsVerifiedPositionShows

Found by the simulation, in seed 90036212 at 3226b063; it also fails at adae1641. The verified position rises from 0 to 23 at second 13. The copy agent loses its disk at second 19, and two records below 23
are deleted while it is down. The view is then `LAGGING`, with a true verified position and lag, where it should become `MISSING`.

**Cause.** Only the gap table knows that the copy held the records, as in [K37](K37.md). A backup of it is made with a result, at most every 4 s, and a network fault delayed the next result until
0.3 s before the crash. The table that the monitors returned had the verified position 0.

**Fix.** The monitors had the verified position 23 in their verdict, so unlike in K37 the two truths differ. They return it with the backup. The table takes it after its next round, if that is of the same history and shows no truncation.

**What failed.** Putting it into the restored table at once failed seed 30054823: the backup's anchor was older than that position, which looks like a truncated log.

**Cost.** Two fields in `ViewShardBackup`. The anchor does not cover the few seconds between the backup and that position.
