# K66: the default `hash_seed` follows from the cluster's name

- IDs: K66
- Status: open, assessed; no secret default is possible
- Test: ConfigLoaderTest.hasADefaultHashSeedThatTheClusterNameDoesNotReveal

Found by a model-run review. `catchup init` writes a random seed; other files may lack one.

**Cause.** All nodes need the same seed before they first talk, and share only the file.

**Fix.** None. Any default is a function of the file, and changing it would discard the source checkpoints of existing clusters.
A seed that the monitors generate was assessed too: agents could not hash before a quorum exists, and losing the monitors' disks would
invalidate every source checkpoint. A monitor that knows the seed can still guess a field with few values.

**Cost.** None.
