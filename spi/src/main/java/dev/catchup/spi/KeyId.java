package dev.catchup.spi;

/** The seeded 128-bit hash that stands for a record's key, or a row's storage key. */
public record KeyId(long high, long low) {
  /** Returns the ID of the row of this record that {@code rowTag} stands for. */
  public KeyId deriveRowId(long rowTag) {
    long oddTag = rowTag | 1;
    return new KeyId(high ^ oddTag, oddTag);
  }
}
