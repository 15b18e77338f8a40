package dev.catchup.simulation.store;

import dev.catchup.spi.Positions;

/**
 * What a copy holds for one key.
 *
 * @param position the position that the record claims
 * @param rowCount 0 if the record is absent, 2 if it is duplicated
 */
public record Row(long position, int value, int rowCount) {
  public static final Row ABSENT = new Row(Positions.BEFORE_FIRST, 0, 0);

  /** A value that the source never commits. */
  public static final int FOREIGN_VALUE = -1;

  public boolean isAbsent() {
    return rowCount == 0;
  }

  boolean hasContentOf(Row other) {
    return value == other.value && rowCount == other.rowCount;
  }
}
