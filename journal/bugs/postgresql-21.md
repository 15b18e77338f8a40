# postgresql-21: the driver decides which host is the primary

- IDs: postgresql-21, postgresql-14
- Status: fixed
- Test: HostSelectionTest.choosesPrimaryByRecoveryState

Found by a model-run test of 73584b5f. With `targetServerType=preferPrimary` in the URL, a stalled standby defined the head, so a subscriber that lacked rows was `CAUGHT_UP`. A role with `default_transaction_read_only` could not connect.

**Cause.** The URL overrode the property of the connector, and the driver takes a read-only session for a standby.

**Fix.** The connector removes that parameter and those for binary transfer, and refuses a connection that is in recovery.

**Cost.** None.
