# postgresql-16: a restarted source agent spills an open transaction on the server

- IDs: postgresql-16
- Status: fixed
- Test: DurableSlotTest.resumesWithoutSpillingOpenTransaction

Found by a model-run test of 73584b5f. A restart during a large transaction wrote 134 MB to the disk of the server.

**Cause.** The server does not stream while it decodes the WAL below the start position.

**Fix.** The slot confirms no position above the first block of an open streamed transaction. A session starts at the confirmed position, and each table skips what it has.

**Cost.** A resumed session receives the changes since the confirmed position again. The slot retains no more WAL, as the open transaction held it already.
