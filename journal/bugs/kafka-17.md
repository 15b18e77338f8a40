# kafka-17: `open_transaction` outlived an unclean election that dropped the transaction

- IDs: kafka-17
- Status: fixed
- Test: PartitionLogTest.forgetsOpenTransactionThatNewLeaderLacks

A model-run test lost only records above the last stable offset. The shard stayed `UNKNOWN` for a transaction that the log no longer had.

**Cause.** What the reader had seen above the last stable offset was kept under a new leader.

**Fix.** A new leader epoch discards it, in the reader and in the agent, and it is read again.

**Cost.** After an election, `max_lag` starts again for the records that an open transaction holds back.
