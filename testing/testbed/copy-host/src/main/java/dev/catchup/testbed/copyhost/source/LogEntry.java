package dev.catchup.testbed.copyhost.source;

import org.jspecify.annotations.Nullable;

/** One committed entry of a shard's log. A null value is a delete. */
@SuppressWarnings("ArrayRecordComponent") // The value is never copied, modified or compared.
public record LogEntry(long position, String key, byte @Nullable [] value, long timestampMillis) {
  private static final int OBJECT_OVERHEAD_BYTES = 120;

  public int estimateHeapBytes() {
    return OBJECT_OVERHEAD_BYTES + (value == null ? 0 : value.length);
  }
}
