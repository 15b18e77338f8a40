package dev.catchup.core.report;

/**
 * How far a copy is, compared with its source.
 *
 * @param firstPosition 0, or the position below which the log was trimmed before it was read
 * @param head the source head, read after the copy's snapshot was taken
 * @param headTimeMillis the source agent's wall clock when it read {@code head}
 * @param watermark the copy's claim, or the inferred watermark; may exceed {@code head}
 * @param verifiedPosition {@code Positions.NONE} if no position can be proven
 */
public record Progress(
    String historyId,
    long firstPosition,
    long head,
    long headTimeMillis,
    long watermark,
    long verifiedPosition,
    Lag lag) {
  /**
   * Estimates as of the copy's snapshot; each is -1 if unknown.
   *
   * @param millis the age of the oldest entry above the verified position; above the watermark if
   *     there is neither a verified position nor an incorrect key
   * @param entryCount the number of entries above the same position
   * @param applierMillis the age of the oldest entry above the watermark and the verified position
   * @param uncertaintyMillis by how much the true lag may exceed {@code millis}
   * @param excessMillis by how much {@code millis} may exceed the true lag
   */
  public record Lag(
      long millis, long entryCount, long applierMillis, long uncertaintyMillis, long excessMillis) {
    public static final Lag NONE = new Lag(0, 0, 0);
    public static final Lag UNKNOWN = new Lag(-1, -1, -1);

    public Lag(long millis, long entryCount, long applierMillis) {
      this(millis, entryCount, applierMillis, 0, 0);
    }

    /** Removes time that the auditor spent, and that the source could not tell from lag. */
    public Lag subtractDelay(long delayMillis) {
      return new Lag(
          subtractDelay(millis, delayMillis),
          entryCount,
          subtractDelay(applierMillis, delayMillis),
          uncertaintyMillis + Math.clamp(millis, 0, delayMillis),
          excessMillis);
    }

    /** The lag counts to the start of a read, whose snapshot may be {@code readMillis} later. */
    public Lag addReadDuration(long readMillis) {
      return entryCount <= 0
          ? this
          : new Lag(
              millis, entryCount, applierMillis, uncertaintyMillis + readMillis, excessMillis);
    }

    private static long subtractDelay(long lagMillis, long delayMillis) {
      return lagMillis < 0 ? lagMillis : Math.max(0, lagMillis - delayMillis);
    }
  }

  /** Returns the position against which the keys were evaluated. */
  public long getEvaluatedPosition() {
    return Math.min(watermark, head);
  }

  public Progress withHead(long newHead) {
    return new Progress(
        historyId, firstPosition, newHead, headTimeMillis, watermark, verifiedPosition, lag);
  }

  public Progress withHeadTime(long newTimeMillis) {
    return new Progress(
        historyId, firstPosition, head, newTimeMillis, watermark, verifiedPosition, lag);
  }

  public Progress withVerifiedPosition(long newVerifiedPosition, Lag newLag) {
    return new Progress(
        historyId, firstPosition, head, headTimeMillis, watermark, newVerifiedPosition, newLag);
  }
}
