# K52: a clock that steps back during a source agent's downtime understates lag

- IDs: K52
- Status: open, two fixes were considered; none was built
- Test: SourceShardCodecTest.addsDowntimeToCommitAgesAlthoughWallClockSteppedBack (expected to fail)

Found by a model-run review. In the test, an entry that is 90 s old is restored as 60 s old.

**Cause.** `ClockReading.convertToNanos` measures the downtime on the wall clock alone.

**Considered.**

- Taking the larger advance of the two clocks. If the disk moves to a host with a longer uptime, entries would seem days
  old, and an old entry lets a gap be confirmed early. It needs a boot ID in the checkpoint, and does not span a reboot.
- Making the lag of restored entries unknown after a backward step. That needs a mark in the history, its checkpoint and
  its transfer, and misses a step that is shorter than the downtime.
