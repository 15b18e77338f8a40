# record-9: recheck said still_missing for a repaired record

- IDs: record-9
- Status: fixed
- Test: RecheckTest.takesNoOpenFindingAsProofOfLoss

Found by a model-run test of 73584b5f. The leader was cut off from the copy agent, and a follower got the request.

**Cause.** A finding that was still open after two rounds counted as proof, but only the leader can close it.

**Fix.** `still_missing` needs the copy agent to list a key of the finding. Otherwise the recheck waits for the closure, and is `unknown` at its timeout.

**Cost.** One more call to the copy agent.
