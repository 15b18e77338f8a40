# limits-r10-1: After a new snapshot of the source, a finding can take the notes and first-seen time of an equal key in a dropped table

- IDs: limits-r10-1
- Severity: B
- Status: open
- Test: the case
- Cases: `unrelated-note-after-snapshot`

Found by a model-run test of 3d0958bf, in three of three runs. It is a regression: 18d487a9 and 04327ffc passed, once each.
It breaks `docs/guarantees.md`, by which only a key that was never correct in its table inherits.

Row 3 of `drafts` has a finding with a note, and that table is dropped. Then the copy loses the verified row 3 of `orders`, whose finding rightly has no note.
The source agent loses its disk, and the copy agent restarts. The open finding now has the other's note as its acknowledgement, and its first-seen time.
The control restarts both agents with their disks. A lost disk of the source agent alone passed too.

**Cause (read).** Since 7387b1f4, the fix of [operator-r10-7](operator-r10-7.md), `FindingAdopter` sets `hasUnverifiedKey` for every finding that it adopts after a later snapshot or from another history.
`FindingArchive.mayFollow` then admits each archived finding of the view and shard that has an equal key and closed before this one opened, or within 60 s after.
