# web-6: a restart moves the onset of a failure or of lag

- IDs: web-6
- Status: fixed
- Test: VerdictTest.keepsAgeOfFailureAcrossRestartOfCopyAgent, LagOnsetTest.keepsOnsetOfLagAcrossRestart, IncidentPagesTest

Found by a model-run test of 73584b5f. A store that was dead for 9 minutes had "lasted 27 s", and a lag joined an unrelated incident.

**Cause.** Only the copy agent's process knew the start of a failure, and only the monitor's process the onset of a lag.

**Fix.** A monitor continues a failure of the same reason unless an audit has succeeded in between. It saves the onsets of lag in its evidence checkpoint. A restart of both the agent and the monitor still restarts a failure's age.

**Cost.** One more field in that file, which older versions ignore.
