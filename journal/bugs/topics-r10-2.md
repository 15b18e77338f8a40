# topics-r10-2: Behind a slow link to Kafka, `wait --head` times out although the copy is `CAUGHT_UP`

- IDs: topics-r10-2
- Severity: C
- Status: open
- Test: none yet
- Cases: `wait-behind-slow-link`

Found by a model-run test of 3d0958bf. It is a regression: 04327ffc passes the case.

- **Trigger:** The broker needs SASL, and a round trip takes 200 ms. `request.timeout.ms` is 30,000, as the manual advises to raise it for a slow link.
- **What happens:** The idle sink is `CAUGHT_UP` and verified through the head, but `wait --head --timeout 20s` exits with 1. Its message says that the copy is caught up, and names no cause.
- **Promise:** `docs/cli.md#wait`.
- **Repeats:** 2 of 2. The control, with 50 ms, passes.
- **Cause (read):** Since 832dbc42 a wait needs `HighWatermarks.readLastOffsets`. Each attempt creates an admin client, and has a fixed 2 s for two logins, the metadata and `ListOffsets`: about 11 round trips.
  The case delays no TCP handshake and has no TLS, so by calculation a real link with TLS fails from about 120 ms.
