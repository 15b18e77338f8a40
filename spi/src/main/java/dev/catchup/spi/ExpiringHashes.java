package dev.catchup.spi;

/**
 * The layout of the row hashes of a view with a TTL: 32 bits of content, a 30-bit expiry code, and
 * two zero bits. Either side can therefore date a record that the other has purged.
 *
 * <p>The layout survives the addition of field hashes, so a connector needs only {@link
 * #alterContent}.
 */
public final class ExpiringHashes {
  /** The code of a row that never expires. It is below every other code. */
  public static final int NO_EXPIRY = 0;

  /** The low bits, which every row hash leaves zero. */
  public static final long RESERVED_MASK = 3;

  /** The distance by which the hash of each field is shifted left. */
  public static final int CONTENT_SHIFT = 32;

  private static final int CODE_SHIFT = 2;
  private static final int CODE_MASK = (1 << 30) - 1;
  private static final int SECONDS_PER_CODE = 2;

  /** 2020-01-01T00:00:00Z; the codes end in 2088. */
  private static final long FIRST_EPOCH_SECOND = 1_577_836_800;

  private ExpiringHashes() {}

  /** Rounds down. Earlier times share the first code, and later ones the last. */
  public static int encodeTime(long epochSecond) {
    return Math.clamp((epochSecond - FIRST_EPOCH_SECOND) / SECONDS_PER_CODE, 1, CODE_MASK);
  }

  public static long createHash(long contentHash, int expiryCode) {
    return contentHash << CONTENT_SHIFT | (long) expiryCode << CODE_SHIFT;
  }

  /** Returns a hash with other content and the same expiry code. Valid without a TTL too. */
  public static long alterContent(long hash) {
    return hash ^ Long.MIN_VALUE;
  }

  public static int getExpiryCode(long hash) {
    return (int) (hash >>> CODE_SHIFT) & CODE_MASK;
  }
}
