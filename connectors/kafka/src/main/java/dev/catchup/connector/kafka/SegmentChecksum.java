package dev.catchup.connector.kafka;

import java.nio.file.Path;

/** The CRC-32C of the first {@code byteCount} bytes of a segment file, as they were decoded. */
record SegmentChecksum(Path file, long byteCount, long checksum) {}
