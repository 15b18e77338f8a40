# limits-r7-9: No loss is named while over 100,000 records wait behind an open Kafka transaction

- IDs: limits-r7-9
- Severity: C
- Status: fixed
- Test: `PendingEntriesTest`
- Cases: none

Found by a model-run test of 04327ffc.

- **Trigger:** Over 100,000 records follow an open Kafka transaction
- **What happens:** The loss of an old, verified key that no pending record has is not named. With 50,000 records it is `MISSING` in 1 s. The manual has no such limit
- **Promise:** P2
- **Repeats:** 3/3; 2/2
- **Cause:** `PendingEntries.java:35,92`: beyond the limit, a pending entry may explain any record. Read

## Fix

Entries beyond the 100,000 are summarized by key, off the heap: the last position, and a 64-bit Bloom filter of the fingerprints in which an absence has its own bit.
A key without a pending entry is decided as ever. One with a pending write is undecidable only for content that it may yield.
This costs about 45 bytes per key until the head passes it. A table by (key, fingerprint) would be exact, but would grow with the log.

The shared copies' key listing still says that it may omit keys beyond the 100,000, so such a copy waits for the transaction.
