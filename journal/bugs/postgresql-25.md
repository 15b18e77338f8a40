# postgresql-25: a partition that fails to synchronize hides loss as lag

- IDs: postgresql-25
- Status: fixed
- Test: ServerEventVerdictTest.namesPartitionThatIsNotSynchronized

Found by a model-run test of 73584b5f. A subscriber that had lost a row of another partition stayed `LAGGING`.

**Cause.** One relation that was not ready reset the watermark of the whole table.

**Fix.** While only some relations are ready, the shard is `UNKNOWN`, and the detail names one that is not.

**Cost.** A partitioned table is `UNKNOWN` during the later part of its initial synchronization.
