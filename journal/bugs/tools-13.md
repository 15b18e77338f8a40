# tools-13: a file that was unreadable at first is not loaded after `chmod`

- IDs: tools-13
- Status: fixed
- Test: ConfigWatcherTest.loadsTheFileAgainAfterItsModeChanges

Found by a model-run test of 959d1bfd. The node kept its previous configuration.

**Cause.** The watcher compared only the time, the size and the inode.

**Fix.** It also compares the mode and the owners. A file that changes during a load is loaded again, too.

**Cost.** None.
