# procedures-2: `catchup nodes` shows a stopped agent as ready

- IDs: procedures-2
- Status: fixed
- Test: NodePollerTest.showsAStoppedNodeAsDownBeforeTheNextPoll

Found by a model-run test of 5809c129. A rolling restart stopped both source agents at once, and lost the history.

**Cause.** The answer came from a poll that was up to three rounds old.

**Fix.** A closed connection triggers the next poll at once.

**Cost.** None.
