# record-12: a broker restart stops all auditing

- IDs: record-12
- Status: fixed
- Test: HeadClientTest.keepsNewClientAfterLateTimeoutOfClosedClient

Found by a model-run test of 73584b5f. Every shard stayed `source_unreachable` after a broker returned.

**Cause.** A timeout closed the leader's present client, not the one that had sent the request. Closing fails a client's other requests with timeouts, which closed the next client.

**Fix.** A request keeps its client, and closes only that one.

The fault cases `rolling-broker-restart` and `rolling-broker-crash` stop three brokers in turn, twice, under writes and with following standbys. Both pass; after a crash, verdicts return within 12 s.

**Cost.** None.
