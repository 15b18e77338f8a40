package dev.catchup.simulation.store;

import dev.catchup.spi.Positions;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a copy holds for one key.
 *
 * @param position the position that the record claims
 * @param values the content of each of its rows, ascending; empty if the record is absent
 */
public record Row(long position, List<Integer> values) {
  public static final Row ABSENT = new Row(Positions.BEFORE_FIRST, List.of());

  /** Creates a record whose content the source never commits. */
  public static Row createForeign(long position) {
    return new Row(position, List.of(-1));
  }

  /** Creates the projection of {@code value}. Only the first of its rows has an even content. */
  static Row createVersion(long position, int value, int rowCount) {
    return new Row(position, IntStream.range(2 * value, 2 * value + rowCount).boxed().toList());
  }

  public boolean isAbsent() {
    return values.isEmpty();
  }

  public Row withDuplicateRow() {
    return new Row(position, Stream.concat(values.stream().limit(1), values.stream()).toList());
  }

  /** Returns this record with only its first row replaced by that of {@code next}. */
  public Row withFirstRowOf(Row next) {
    List<Integer> mixed =
        Stream.concat(
                next.values.stream().limit(1), values.stream().filter(value -> value % 2 != 0))
            .sorted()
            .toList();
    return mixed.isEmpty() ? ABSENT : new Row(next.isAbsent() ? position : next.position, mixed);
  }

  public boolean hasContentOf(Row other) {
    return values.equals(other.values);
  }
}
