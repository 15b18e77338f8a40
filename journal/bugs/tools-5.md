# tools-5: a new password for a PostgreSQL source discards the history

- IDs: tools-5
- Status: fixed
- Test: ServerEventVerdictTest.keepsTemporarySlotWhenThePasswordChanges

Found by a model-run test of 73584b5f. A lagging copy became `history_unavailable`, and its damage was not named.

**Cause.** Every source agent replaced its reader at the same moment, which dropped all temporary slots.

**Fix.** If only the option `password` changes, the readers stay open, and use it for later connections.

**Cost.** A wrong password shows only at the next connection, as a scrub that fails. One new SPI method with a default.
