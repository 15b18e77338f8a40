package dev.catchup.core.gap;

/**
 * What keeps a flood of gaps within bounds. Beyond a limit, gaps are reported as ranges.
 *
 * @param keyLimit on the gaps that are tracked by key, which cost the source agent's memory
 * @param groupLimit on the confirmed groups, each of which becomes a finding
 */
public record GapLimits(SharedLimit keyLimit, SharedLimit groupLimit) {
  private static final long GUARANTEED_KEY_COUNT = 256;
  private static final long GUARANTEED_GROUP_COUNT = 16;
  private static final long SHARED_GROUP_COUNT = 8192;

  /** The heap that one tracked gap occupies, with its deviation and both table entries. */
  private static final long BYTES_PER_GAP = 400;

  /** Creates limits under which tracked gaps occupy about {@code byteCount} bytes at most. */
  public static GapLimits createForMemory(long byteCount) {
    return new GapLimits(
        new SharedLimit(GUARANTEED_KEY_COUNT, byteCount / BYTES_PER_GAP),
        new SharedLimit(GUARANTEED_GROUP_COUNT, SHARED_GROUP_COUNT));
  }
}
