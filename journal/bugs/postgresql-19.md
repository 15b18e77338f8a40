# postgresql-19: DDL has no position, so a standby behind it is MISSING

- IDs: postgresql-19, postgresql-20
- Status: fixed
- Test: StandbyVerdictTest.judgesNoDifferenceOfStandbyThatIsBehindDdl

Found by a model-run test of 73584b5f. A standby that had not replayed the replacement of a column had only `corrupt` rows. One that had replayed the load of a table, but not its `ATTACH PARTITION`, had `absent` rows.

**Cause.** The rows kept the positions of their last writes, although the DDL had changed them later.

**Fix.** The reader records a position for each changed column, for the attachment of a relation with rows, and for the truncation of some partitions (`UnloggedChangesTest`). The resume token keeps them. A copy that is behind such a position and differs is `history_unavailable`; one that matches keeps its verdict.

**Cost.** Damage in a copy is not judged until its watermark passes the DDL, and each round of such a copy starts a new session. The resume token has new trailing fields. One new SPI method with a default.
