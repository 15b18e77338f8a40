# K77: `compaction.yaml` may fail by timing

- IDs: K77
- Status: fixed
- Test: AmbiguousLagTest.takesAKeyForUndecidableWhoseSupersededTombstoneWasRemoved

Found by a model-run review; no run showed it.

**Cause.** The checker forbids a healthy status for a gap that began at a tombstone. The product examined only the version
at the watermark, so it said `LAGGING` if the watermark passed the tombstone and a removed successor between two rounds.

**Fix.** That of [K2](K2.md): such a key is undecidable, whether or not a round saw the tombstone. The test's case 101 is this
order. The scenario passed at 13c9ece9 on an [overloaded machine](K76.md).

**Cost.** That of K2.
