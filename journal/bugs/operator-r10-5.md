# operator-r10-5: An intact index with `numeric` keys is `MISSING` if a reload adds it to a cluster whose copies were all tables

- IDs: operator-r10-5
- Severity: B
- Status: fixed
- Test: KeySpellingTest
- Cases: `first-index-beside-table-copy`

Found by a model-run test of 18d487a9. It breaks P2, and is a regression: 04327ffc has only one spelling of keys. The control, which starts with the same file, passed.

The index has the IDs `1.50` and `2.00`. They are `unexpected`, and `1.5` and `2` are `absent`, until the source agents restart.

**Cause, by reading.** `SourceConfig.withShortestKeys` changes only the signature of all options. `FollowedServers` takes that for new credentials, which the running source adopts, and keeps its spelling.

**Fix.** A running source takes the new spelling if no table has used the old one (`KeySpelling`). Otherwise its readers restart. Restarting them for every source would cost a cluster without such keys
its history, unless it has durable slots.

**Cost.** In a source with a `numeric` key without a scale, that reload restarts the readers of all tables.
