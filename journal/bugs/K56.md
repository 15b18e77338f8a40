# K56: a candidate's vote requests wait on a silent connection

- IDs: K56
- Status: fixed
- Test: DeadConnectionTest.electsALeaderAfterTheConnectionsOfBothVotersWentSilent

Found by a model-run review. Without the fix, the test has no leader for 90 s.

**Cause.** Only a leader replaced its connections.

**Fix.** A monitor that has been a candidate for 10 s reconnects to every member.

**Cost.** None.
