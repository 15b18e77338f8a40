package dev.catchup.agent.source;

import dev.catchup.spi.KeyId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A source entry whose document has been hashed.
 *
 * @param fingerprints one per projection, or null for a delete
 * @param reasonsByProjection why a fingerprint is undecodable
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ProjectedEntry(
    long position,
    KeyId key,
    byte[] keyBytes,
    long @Nullable [] fingerprints,
    long commitTimeMillis,
    Map<Integer, String> reasonsByProjection) {}
