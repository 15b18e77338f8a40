# K66: the default `hash_seed` follows from the cluster's name

- IDs: K66
- Status: open, assessed; no secret default is possible
- Test: 

Found by a model-run review. `catchup init` writes a random seed; other files may lack one.

**Cause.** All nodes need the same seed before they first talk, and share only the file.

**Fix.** None. Any default is a function of the file, and changing it would discard the source checkpoints of existing clusters.

**Cost.** None.
