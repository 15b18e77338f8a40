# clients-24: a rare field gives configuration_mismatch with more than two source agents

- IDs: clients-24
- Status: fixed
- Test: UnresolvedPathTest.acceptsFieldThatOnlyShardOfOtherAgentsHas

A lead of a model-run test of 73584b5f, shown only by the test named here.

**Cause.** A source agent took a path that its own shards lack for one that the source lacks.

**Fix.** It asks the other source agents about such paths.

**Cost.** One call to each of them every two rounds, while a path is unresolved. Until the first answer, the shard is `UNKNOWN`.
