# K73: the manual and the tests hid failing seeds and known faults

- IDs: K73, K74, K75
- Status: fixed
- Test: SimulationTest.keepsEveryInvariantForEarlierFailures

Found by a model-run review. The manual said that all seeds pass, the guarantees named no open fault, and no test ran a seed that had failed.

**Cause.** They were not updated when the checkers became stricter.

**Fix.** The manual names the failing seeds and links the known issues. The tests run the seeds that the review of the known bugs names.

**Cost.** None.
