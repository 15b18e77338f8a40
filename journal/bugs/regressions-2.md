# regressions-2: a restarted monitor dated a new lag from an earlier one

- IDs: regressions-2
- Status: fixed
- Test: LagOnsetTest.takesNewOnsetForLagThatBeganDuringDowntime

Found by a model-run test of an unreleased fix. The incident's onset was 50 s earlier than on the other monitors.

**Cause.** The fix of web-6 restored an onset whatever its age.

**Fix.** A restored onset counts only if the present lag reaches back to the checkpoint.

**Cost.** After a downtime that is longer than the lag, the onset moves.
