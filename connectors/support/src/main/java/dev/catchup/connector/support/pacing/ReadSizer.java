package dev.catchup.connector.support.pacing;

/**
 * Finds the smallest read with which a scrub reaches its rate. A write that needs the same core or
 * disk waits for the rest of a read, but each read costs a round trip. Not thread-safe.
 */
public final class ReadSizer {
  /** The agent does not make up for a slow step, so the typical one is this much faster. */
  private static final double RATE_MARGIN = 1.25;

  private final int minByteCount;
  private final int maxByteCount;
  private int byteCount;

  public ReadSizer(int minByteCount, int maxByteCount) {
    this.minByteCount = minByteCount;
    this.maxByteCount = maxByteCount;
    byteCount = (int) Math.sqrt((double) minByteCount * maxByteCount);
  }

  public int getByteCount() {
    return byteCount;
  }

  /** Follows a step that has read {@code stepByteCount} bytes in reads of the present size. */
  public void recordStep(long stepByteCount, long stepNanos, double plannedBytesPerSecond) {
    double factor = RATE_MARGIN * plannedBytesPerSecond * stepNanos / 1e9 / stepByteCount;
    // A step of one read, as of a small table, would be no faster with a larger size.
    if (factor < 1 || stepByteCount > byteCount) {
      byteCount =
          Math.clamp((long) (byteCount * Math.clamp(factor, 0.5, 2)), minByteCount, maxByteCount);
    }
  }
}
