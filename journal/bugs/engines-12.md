# engines-12: a pending delete is verified if its partition is not shown the row

- IDs: engines-12
- Status: fixed
- Test: SharedCopyVerdictTest.verifiesNoPendingDeleteInOtherPartition, MovedKeyTest.verifiesNoDeleteThatArrivesBetweenReadAndRound

Found by a model-run test of a table that several Kafka partitions feed. The shard was `CAUGHT_UP` while the table served the row.

**Cause.** The deleting shard is shown no record. Deletes were listed only through the watermark, which the verified position may exceed.

**Fix.** Deletes are also listed above the watermark, and a round verifies only up to the first unapplied one. That left a delete between the listing
and the round, so a result now verifies nothing beyond the listing. `explain` says `LAGGING` for the first unapplied delete, and `UNKNOWN` for later or unlisted ones.

**Cost.** One more call per read of a shared copy of a Kafka source, and two optional protocol fields. Above the watermark, the verified position of
such a copy follows one round later. That delay is not counted as lag.
