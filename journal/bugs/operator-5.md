# operator-5: a half-written file with a new inode archives findings

- IDs: operator-5
- Status: fixed
- Test: ConfigWatcherTest.ignoresRemovalByStalledWriterOfANewFile

Found by a model-run test of 73584b5f. A writer that stalled for 4 s cost a finding its note.

**Cause.** A new inode counted as an atomic rename.

**Fix.** File system events tell a file that was written under its name from one that was renamed into place.

**Cost.** One inotify instance per node. Where it is unavailable, every removal waits for 10 s.
