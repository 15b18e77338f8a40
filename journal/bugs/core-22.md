# core-22: one paused view kept its whole agent at disk_full

- IDs: core-22
- Status: fixed
- Test: CheckpointDirectoryTest.forgetsFailureOfFileThatIsNoLongerWritten

Found by a model-run test of 73584b5f. The other views stayed `UNKNOWN` after the disk had space again.

**Cause.** A file's failure lasted until its next write, and a store that is not read writes nothing.

**Fix.** A failure counts for four retry delays, 20 s by default; each failed retry renews it.

**Cost.** None.
