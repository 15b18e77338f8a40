# K28: at the installation, lag looks like damage if every pending row has changed back

- IDs: K28
- Status: impossible to fix
- Test: IndistinguishableHistoriesTest.confirmsNoLateVersionOfARowThatChangedBackBeforeTheSnapshot (expected to fail)

Known from a model-run review. It is reproduced.

**Cause.** A copy without a watermark that matches the snapshot counts as past it.

**Fix.** None. History A: a row went from X to Y to X before the snapshot, and the copy now applies Y. History B: the
copy was current, and somebody writes Y. The snapshot and the copy's writes are equal, and P2 demands `MISSING` in B.
`UNKNOWN` for both would hide all corruption of a table that has been idle since the installation.

**Cost.** None.
