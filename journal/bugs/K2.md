# K2: a removed, superseded tombstone is decided either way

- IDs: K2, K20
- Status: fixed
- Test: AmbiguousLagTest.takesAKeyForUndecidableWhoseSupersededTombstoneWasRemoved

Known from a model-run review. Lag was `MISSING` while the watermark stood on the tombstone, and possible loss was
`LAGGING` once it passed a removed successor.

**Cause.** Only the version at the watermark was examined. The log no longer shows whether the applier received the
tombstone.

**Fix.** Such a key is undecidable until the watermark reaches a retained version. The simulation rejects both `MISSING`
and `LAGGING`.

**Cost.** A lagging consumer of re-created keys on a compacted topic can be `UNKNOWN`.
