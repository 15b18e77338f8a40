package dev.catchup.connector.postgresql.table;

/**
 * Whether the tables of one store have shortest keys; see {@link
 * dev.catchup.spi.source.ShortestKeySource}. Thread-safe.
 */
public final class KeySpelling {
  private boolean isShortest;
  private boolean isUsed;

  KeySpelling(boolean isShortest) {
    this.isShortest = isShortest;
  }

  /** Only a table with an affected key may ask, since the answer must not change afterwards. */
  public synchronized boolean isShortest() {
    isUsed = true;
    return isShortest;
  }

  /**
   * Takes the spelling of a reloaded file, so that other tables keep their readers. Returns false
   * if a table already has another.
   */
  public boolean adoptSpelling(KeySpelling reloaded) {
    return changeSpelling(reloaded.peekSpelling());
  }

  private synchronized boolean peekSpelling() {
    return isShortest;
  }

  private synchronized boolean changeSpelling(boolean newIsShortest) {
    isShortest = isUsed ? isShortest : newIsShortest;
    return isShortest == newIsShortest;
  }
}
