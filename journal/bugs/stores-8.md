# stores-8: a finding closes when its absent record moves to another shard

- IDs: stores-8
- Status: open, the finding now stays open with its note, but the new shard's finding lacks that note
- Test: RepairProofTest.keepsARemovedKeyUntilNoOtherShardLacksIt

Found by a model-run test of 73584b5f. In a copy with looked-up shards, the finding closed as `repaired` and lost its
note.

**Cause.** The old shard's delete made the absence correct there.

**Fix.** In such a copy, an absent key leaves its finding only after a later lookup in all shards shows that none has a
live version which the copy lacks.

**Cost.** Such a finding closes one round later, and not while a shard cannot be looked up. The new shard gets a finding
too, so the record is counted twice until its repair.
