# indexes-21: a storage key outside the layout counts as the record

- IDs: indexes-21
- Status: fixed
- Test: RocksDbConnectorTest.distinguishesKeyOutsideLayoutFromRecordKey

Found by a model-run test of 73584b5f. With `{key}.json`, the storage key `101` passed for the record 101.

**Cause.** Such a key was named by its own bytes, which can equal a record's key.

**Fix.** Its name begins with `(key outside key_layout) `.

**Cost.** Open findings for such keys move to the new name.
