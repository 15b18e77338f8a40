package dev.catchup.agent.source;

import dev.catchup.spi.KeyId;
import org.jspecify.annotations.Nullable;

/**
 * A source entry whose document has been hashed.
 *
 * @param fingerprints one per projection, or null for a delete
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ProjectedEntry(
    long position,
    KeyId key,
    byte[] keyBytes,
    long @Nullable [] fingerprints,
    long commitTimeMillis) {}
