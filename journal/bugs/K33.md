# K33: several flipped bits can name the wrong record

- IDs: K33
- Severity: B
- Status: fixed
- Test: LuceneContractTest.newReaderFindsEarlierFlippedBit, DamagedSegmentTest.namesNoDocumentByTheFooterChecksumAlone, KafkaLogFilesTest.namesNoIntactRecordWithoutAnotherReplica, KafkaPipelineTest.namesNoIntactRecordWhenSeveralFlipsImitateOne, KafkaLogFilesTest.namesDamagedRecordIfItsFlipsImitateOneInAnotherKey

A model-run review found it, by reading. **Cause.** A CRC locates one flipped bit, but several flips can have the syndrome of another bit.
RocksDB is not affected, because it locates no bit.

**Kafka, fixed with another replica.** After locating a bit, `OtherReplicas` fetches the same batch from an in-sync replica, and the records
whose bytes differ are named. That costs a connection per damaged batch and scan, and up to 3 s for each broker that does not answer.

**Kafka, without one.** The source decides. If the located bit is in a value and changes the row's hash, the reader delivers the stored value. It equals the source's
only if the bit was an imitation. A true flip that equals an older version is `stale`; the reader marks its rows as unreadable, so that it does not wait for `gap_timeout`.
A located bit in a key or a header cannot be confirmed, since the source has no hash of those. An odd number of flips imitates it
with a chance of their bit count over 2^31.

**Kafka, a bit outside the values.** The finding named an intact record of the batch and omitted the damaged one.
"Several bits of record 7's key flipped" and "record 7 was written so, and one bit of record 2's header flipped" give the same batch, and without
another replica nobody has the original bytes. But no consumer can read any record of that batch, so all of them are now named, as for a compressed one. That costs precision for a true single flip
in a key or header of an unreplicated log. A bit in a part of a value that does not change its hash, such as white space, still names that record alone.

**Lucene: no wrong answer remains, but a finding may be missed.** A located bit is confirmed against the stored values, so one in a declared field is never imitated. What
remains needs a file that was never seen intact, with both the damage and the imitated bit in data without redundancy, such as an undeclared
stored field. "Several bits of document 700 flipped" and "document 700 was written so, and one bit of document 20 flipped" then give the same
file, and the source has neither value. P2 demands document 20 in the second case, and forbids it in the first. So such a bit is named only if it resolves
a contradiction between stored and indexed values. Otherwise the shard is `UNKNOWN`, also after a true single flip there.
