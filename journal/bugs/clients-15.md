# clients-15: explain converts a key with the type of another table

- IDs: clients-15, postgresql-24
- Status: fixed
- Test: ShardedSourceTest.normalizesKeyWithTypeOfEachShard

Found by a model-run test of 73584b5f. The text key `007` was explained as the record `7`.

**Cause.** The first table that accepted the text decided its form for every shard.

**Fix.** `Source.normalizeKey` takes the shards, and each form is searched only in its own.

**Cost.** An unknown key without `--shard` costs a few queries per table, within the same timeout of 2 s. While monitors and source agents run different versions, only a key's exact spelling is found.
