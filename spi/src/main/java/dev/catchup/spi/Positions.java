package dev.catchup.spi;

/** Reserved values of a position. The position of an entry lies between 0 and {@link #MAX}. */
public final class Positions {
  /** The head of an empty log, and the watermark of a copy that has applied nothing. */
  public static final long BEFORE_FIRST = -1;

  /** No position is stored, or none can be proven. Compares below every other value. */
  public static final long NONE = -2;

  /** The highest position of an entry. */
  public static final long MAX = (1L << 62) - 1;

  private Positions() {}
}
