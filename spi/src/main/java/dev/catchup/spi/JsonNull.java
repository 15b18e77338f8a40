package dev.catchup.spi;

/**
 * The JSON value {@code null} in a JSON column, for a store that tells it from SQL NULL.
 *
 * <p>A connector writes SQL NULL as {@code null}, and the column value {@code null} as {@link
 * #MARKER}. The two differ in a view if its source and all its copies state that they tell them
 * apart, and are equal in any other view.
 */
public final class JsonNull {
  /** The name of the only member of {@link #MARKER}. PostgreSQL's jsonb cannot hold it. */
  public static final String MEMBER_NAME = "\0";

  public static final String MARKER = "{\"\\u0000\":null}";

  private JsonNull() {}
}
