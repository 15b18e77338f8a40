package dev.catchup.core.round;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;

/** A list of positions that holds no boxed values, since a frontier has one per write. */
public final class PositionList extends AbstractList<Long> implements RandomAccess {
  private long[] positions = new long[8];
  private int size;

  public void addPosition(long position) {
    if (size == positions.length) {
      positions = Arrays.copyOf(positions, 2 * size);
    }
    positions[size++] = position;
  }

  /** Sorts the list, removes repeated positions, and keeps at most the {@code maxSize} lowest. */
  public void normalize(int maxSize) {
    Arrays.sort(positions, 0, size);
    int distinctCount = 0;
    for (int index = 0; index < size && distinctCount < maxSize; index++) {
      if (distinctCount == 0 || positions[index] != positions[distinctCount - 1]) {
        positions[distinctCount++] = positions[index];
      }
    }
    size = distinctCount;
  }

  @Override
  public Long get(int index) {
    return positions[Objects.checkIndex(index, size)];
  }

  @Override
  public int size() {
    return size;
  }
}
