# operator-16: during a CA rotation, new certificates cannot be used

- IDs: operator-16
- Status: fixed
- Test: NodeSecurityTest.issuesCertificatesWithTheAppendedAuthority

Found by a model-run test of 73584b5f. The node exited with "signature check failed".

**Cause.** The issuer was the first certificate of `ca.crt`.

**Fix.** It is the one that matches `ca.key`.

**Cost.** None.
