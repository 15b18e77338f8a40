# api-1: explain says CAUGHT_UP for the key of an open finding in another shard

- IDs: api-1, api-11
- Status: fixed
- Test: ExplainTest.reportsLeftOverRecordOfKeyThatAnotherShardHas, ExplainTest.reportsFindingThatOutlivedItsAuditSession

Found by a model-run test of 5809c129. It took a standby source agent that answered first, or a restart of the source agent while the copy agent was down.

**Cause.** Only an audit session knows the keys of gaps. The search kept one agent's reply, and consulted the findings only if no shard had the key.

**Fix.** The search awaits each source agent that audits a selected view-shard with gaps, and unites the replies. The first keys of findings are always compared. A view-shard with a finding of several records that no agent could search adds a record whose `source_state` is `unknown`.

**Cost.** A stalled source agent that audits gaps delays `explain` by 2 s. While a view-shard with such a finding has no evidence, `explain --key` without `--shard` is not `CAUGHT_UP`.
