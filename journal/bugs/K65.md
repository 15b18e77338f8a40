# K65: without `security` every local user can operate, and requests without a token have no rate limit

- IDs: K65
- Status: open, assessed
- Test: OperatorRequestTest.refusesAPauseWithoutCredentialsIfTheFileHasNoSecurity

Found by a model-run review. Both are documented.

**Cause.** A file without `security` has no credentials, and is limited to loopback. A rate limit by token cannot cover a request without one.

**Fix.** None. A shared limit would let any client block the health checks and the web UI, and would not save the TLS handshake, which is most of the cost.
A limit by address was assessed too. After the token check, its 429 costs as much as the 401; before it, one wrong client locks out all
that share its proxy. Refusing other local users would break documented clients, such as a Prometheus with its own account.

**Cost.** None.
