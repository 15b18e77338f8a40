# tools-9: a node starts with a P-521 key, but cannot be reached

- IDs: tools-9
- Status: fixed
- Test: CertificateValidityTest.refusesAKeyOnACurveThatNoHandshakeSupports

Found by a model-run test of 959d1bfd. Each call failed with "UNAVAILABLE: null".

**Cause.** The JDK checked the key, but the handshake uses BoringSSL, with which such a key fails.

**Fix.** A node refuses curves other than P-256 and P-384 at its start.

**Cost.** None.
