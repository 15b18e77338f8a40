# clients-3: explain is CAUGHT_UP for a truncated answer

- IDs: clients-3
- Status: fixed
- Test: ExplainTest.neverCallsTruncatedAnswerCaughtUp

Found by a model-run test of 73584b5f. A lost record beyond the first 100 gave exit code 0.

**Cause.** Three places cut the list, and the top status saw only what was left.

**Fix.** Keys with a gap and shards with the worst verdicts come first. A cut list is `truncated`, and its status is `MISSING` or `UNKNOWN`. Two more answers were partial in silence: a key found in one shard hid both an unsearched shard, and a left-over record in another shard of the same agent.

**Cost.** Without `--shard`, `explain --key` exits with 3 while any shard cannot be searched; it still lists the records that it found. A search does one more hash lookup per audit session. One new protocol field.
