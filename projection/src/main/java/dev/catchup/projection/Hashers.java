package dev.catchup.projection;

import dev.catchup.spi.RowHasher;

/** Creates the copy side's counterpart of {@link DocumentProjector}. */
public final class Hashers {
  private Hashers() {}

  /** Returns a new hasher, which is confined to one thread. */
  public static RowHasher createRowHasher(Projection projection, long seed) {
    return new StoredRowHasher(projection, seed);
  }
}
