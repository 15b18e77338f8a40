# review-3: explain did not normalize keys during a rolling upgrade

- IDs: review-3
- Status: fixed
- Test: RecordExplainerTest.appliesKeyOfReleasedAgentToAllShards

Found by a model-run review of an unreleased fix. A lost row was `no_such_record` for its upper-case UUID.

**Cause.** The fix of postgresql-24 removed the response's field `key`, which released agents send and released monitors read.

**Fix.** The field stays, in both directions. Also, one failing server no longer prevents the conversion for the shards of the others.

**Cost.** None.
