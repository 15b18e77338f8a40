package dev.catchup.connector.kafka.log;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The CRC-32Cs of a range of bytes in the segment {@code baseOffset}, when they were decoded. */
record SegmentChecksum(
    long baseOffset, long startPosition, long byteCount, long cacheChecksum, long diskChecksum) {
  static SegmentChecksum readFrom(DataInput input) throws IOException {
    return new SegmentChecksum(
        input.readLong(), input.readLong(), input.readLong(), input.readLong(), input.readLong());
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeLong(baseOffset);
    output.writeLong(startPosition);
    output.writeLong(byteCount);
    output.writeLong(cacheChecksum);
    output.writeLong(diskChecksum);
  }
}
