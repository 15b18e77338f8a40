# K64: a removed monitor's certificate can still read findings

- IDs: K64
- Status: fixed
- Test: CertificateValidityTest.refusesARemovedMonitorOnItsOpenConnection

Found by a model-run review. It was not exercised.

**Cause.** The Raft port accepted every certificate with the role of a monitor.

**Fix.** The handshake and each call also require a name that is configured, or a member of the log.

**Cost.** A monitor with an empty log knows no members, and accepts any monitor until it has entries. A stream that is open at the removal stays open.
