# indexes-11: the old index is audited after a symbolic link has moved

- IDs: indexes-11
- Status: fixed
- Test: ServedIndexTest.stopsReadingDirectoryThatLinkHasLeft

Found by a model-run test of 73584b5f. The view stayed `CAUGHT_UP` although the new index lacked a key.

**Cause.** The directory resolved the link once, while the scrub opened files through it.

**Fix.** Each read resolves the link. If it leads elsewhere, the reader is replaced. The scrub and the checkpoint use the resolved path.

**Cost.** One path resolution per round.
