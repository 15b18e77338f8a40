# K24: a key that was deleted through another partition is `absent` once the checkpoint is lost

- IDs: K24
- Status: open, no fix tried
- Test: none; two attempts did not show it reliably

A model-run review found it. The source agent forgets a deleted key with its history, so no lookup finds the tombstone.

A fix has to search the other partitions for each absent key, or keep every tombstone. Once compaction has removed the tombstone, the
observations equal those of a real loss.
