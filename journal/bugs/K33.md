# K33: several flipped bits can name the wrong record

- IDs: K33
- Status: open, fixed for a Kafka batch that another replica serves; the rest for Lucene is impossible to fix
- Test: DamagedSegmentTest.namesNoDocumentByTheFooterChecksumAlone, KafkaLogFilesTest.namesNoIntactRecordWithoutAnotherReplica, KafkaPipelineTest.namesNoIntactRecordWhenSeveralFlipsImitateOne

A model-run review found it, by reading. **Cause.** A CRC locates one flipped bit, but several flips can have the syndrome of another bit.
RocksDB is not affected, because it locates no bit.

**Kafka, fixed with another replica.** After locating a bit, `OtherReplicas` fetches the same batch from an in-sync replica, and the records
whose bytes differ are named. That costs a connection per damaged batch and scan, and up to 3 s for each broker that does not answer.

Without such a replica the located bit is still trusted. An odd number of flips imitates one with a chance of the batch's bit count over
2^31. The intact record that is then named is in a batch that no consumer can read. To deliver its stored bytes and let the source judge them
was rejected: a true flip that equals an older version would be `stale`, and wait for `gap_timeout`.

**Lucene, impossible to fix.** A located bit is confirmed against the stored values, so one in a declared field is never imitated. What
remains needs a file that was never seen intact, with both the damage and the imitated bit in data without redundancy, such as an undeclared
stored field. "Several bits of document 700 flipped" and "document 700 was written so, and one bit of document 20 flipped" then give the same
file, and the source has neither value. P2 demands document 20 in the second case, and forbids it in the first. Naming a bit only if it resolves
a contradiction was tried and undone, because every true single flip in such a field became `UNKNOWN`.
