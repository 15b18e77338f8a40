# stress-8: a connection that a broker accepts and never answers keeps the source UNKNOWN for five minutes

- IDs: stress-8
- Severity: D
- Status: fixed
- Test: UnresponsiveBrokerTest.recoversFromConnectionsThatAreNeverAnswered

A model-run stress test found it. For 10 s a proxy accepted connections and discarded their bytes for good. The verdicts returned 299 s after new connections worked.

**Cause.** An admin client applies no request timeout to the `ApiVersions` handshake, so only `connections.max.idle.ms` (300 s) ended such a connection.
The clients for heads were replaced after a timeout; those for the topic's description and for a group's offsets were not.

**Fix.** Every admin client has an idle timeout of 10 s. To replace each of four clients after a timeout would repeat that logic four times.

**A wrong guess.** A first test used a socket that accepted and never answered, and passed without the fix: a client that has no metadata yet
connects again by itself after 6 to 10 s. The test needs a real broker that has answered before.
