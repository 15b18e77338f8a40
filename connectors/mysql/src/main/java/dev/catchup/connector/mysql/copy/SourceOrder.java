package dev.catchup.connector.mysql.copy;

import dev.catchup.connector.mysql.binlog.GtidSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What is known of the order of the source's transactions. A GTID set orders only those of one
 * origin, and a copy can have one early, as when its errant transaction is added to the source.
 */
final class SourceOrder {
  /** The transactions between two sets that the source has had. */
  record Range(GtidSet start, GtidSet end) {}

  private static final int MAX_PREFIX_COUNT = 1024;

  /** Sets that the source has had, in ascending order. The first one is empty. */
  private final List<GtidSet> prefixes = new ArrayList<>(List.of(new GtidSet()));

  /** Takes ownership of the source's present set. */
  void addLatestPrefix(GtidSet executed) {
    // A failover or a restore has lost some transactions.
    while (!executed.containsAll(prefixes.getLast())) {
      prefixes.removeLast();
    }
    int count = prefixes.size();
    if (prefixes.getLast().containsAll(executed)) {
      return;
    }
    if (count > 1 && executed.subtract(prefixes.get(count - 2)).countOrigins() == 1) {
      prefixes.removeLast();
    } else if (count >= MAX_PREFIX_COUNT) {
      IntStream.iterate(count - 2, index -> index > 0, index -> index - 2)
          .forEach(prefixes::remove);
    }
    prefixes.add(executed);
  }

  /** Takes ownership of a set that the source had before all others. */
  void addEarliestPrefix(GtidSet earlier) {
    if (prefixes.size() > 1 && prefixes.get(1).containsAll(earlier)) {
      prefixes.add(1, earlier);
    }
  }

  /** Returns whether {@link #addEarliestPrefix} could raise {@link #countAppliedPrefix}. */
  boolean needsEarlierPrefix(GtidSet applied) {
    return prefixes.size() > 1
        && prefixes.get(1).countOrigins() > 1
        && !applied.containsAll(prefixes.get(1));
  }

  /** Returns a position through which {@code applied} has every transaction of the source. */
  long countAppliedPrefix(GtidSet applied) {
    Range range = findRange(applied);
    return range.start().countGtids()
        + range.end().subtract(range.start()).countAppliedPrefix(applied);
  }

  /** Returns the range in which {@code applied} ends, if that has several origins. */
  Optional<Range> findUnorderedRange(GtidSet applied) {
    return Optional.of(findRange(applied))
        .filter(range -> range.end().subtract(range.start()).countOrigins() > 1);
  }

  private Range findRange(GtidSet applied) {
    int index = prefixes.size() - 1;
    while (!applied.containsAll(prefixes.get(index))) {
      index--;
    }
    return new Range(prefixes.get(index), prefixes.get(Math.min(index + 1, prefixes.size() - 1)));
  }
}
