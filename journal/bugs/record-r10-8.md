# record-r10-8: A lost row with a deferrable key loses its finding at each update of that key, and is `CAUGHT_UP` under frequent ones

- IDs: record-r10-8
- Severity: A
- Status: fixed
- Test: DeferredKeyUpdateTest; the fault case `lost-row-with-deferrable-key`
- Cases: none

Found by a model-run test of 18d487a9.

- **Trigger:** A subscriber has lost a row of a table with a `DEFERRABLE` primary key. The source updates that key
- **What happens:** The finding closes as `repaired`, and a new one lacks the note. Under 30 updates a second the view is `CAUGHT_UP`, and 15 of 15 waits passed
- **Promise:** P1, P2, P4: the copy must hold the row under one of its keys, and a finding follows it. Only the journal states this limit
- **Repeats (failed/run; controls passed/run):** 2/2; 1/1
- **Cause:** Read. `DeferredKeys` reduces the changes of a transaction, and announces no key update

**Fix.** `DeferredKeys` follows each row through the updates of its transaction. It delivers the net updates of keys from the end of each chain, the order in which a table with an ordinary key would have had to make them.
The core so gets the same links for both. Rows that exchange their keys in a cycle are still only rewritten, since each key keeps a row.

**Cost.** Two more hashes of each updated row of such a table, and a map of those rows until the commit.
