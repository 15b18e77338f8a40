# K8: `kafka-log` reports no flipped bit in an overwritten record

- IDs: K8
- Status: open, no fix tried
- Test: KafkaLogFilesTest.reportsFlippedBitInOverwrittenRecord

A model-run scenario found it. No consumer or follower can read that batch, but the copy is defined by the latest record of each key.

An `UNKNOWN` shard would report it. That would also keep the finding of a damaged record open after its key is written again, which the
manual, two tests and the testbed's checker treat as a repair. The damaged commit marker of live records is kafka-7, and fixed.
