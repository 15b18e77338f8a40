package dev.catchup.spi;

/**
 * A member of a document whose value the connector does not deliver, because its row exceeds {@link
 * #MAX_ROW_BYTE_COUNT}. That version is undecodable in each view that reads the member.
 */
public final class OversizedValue {
  /** Hashing a row takes up to nine times its size on the heap. */
  public static final int MAX_ROW_BYTE_COUNT = 128 << 20;

  /** Replaces the value. Its only member has the name of that of {@link JsonNull#MARKER}. */
  public static final String MARKER = "{\"\\u0000\":true}";

  public static final String DETAIL =
      "the row's values exceed the limit of %d MiB".formatted(MAX_ROW_BYTE_COUNT >> 20);

  private OversizedValue() {}
}
