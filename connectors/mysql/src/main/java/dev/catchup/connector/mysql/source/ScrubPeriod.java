package dev.catchup.connector.mysql.source;

import dev.catchup.connector.mysql.follow.FollowedTable;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;

/**
 * The time between two re-reads of a source's table, which alone find a write that bypasses the
 * binlog beside logged ones. See journal/bugs/L18.md.
 *
 * @param declared the option {@code scrub_period}
 */
record ScrubPeriod(Optional<Duration> declared) {
  private static final Duration MIN_PERIOD = Duration.ofSeconds(40);
  private static final Duration MAX_PERIOD = Duration.ofHours(1);

  /** The average of one reader. A source of 900 MiB needs as much in {@link #MAX_PERIOD}. */
  private static final long BYTES_PER_SECOND = 256 << 10;

  /** Stands for the queries that the pass of an empty table takes. */
  private static final long MIN_TABLE_BYTE_COUNT = 64 << 10;

  /** A derived period is a multiple of this, so that it rarely changes as the tables grow. */
  private static final long UNIT_SECONDS = 10;

  /** Returns the period by which a re-read counts as overdue. */
  Duration getMaximum() {
    return declared.orElse(MAX_PERIOD);
  }

  static long sumByteCounts(Collection<FollowedTable> tables) {
    return tables.stream()
        .mapToLong(table -> Math.max(table.getByteCount(), MIN_TABLE_BYTE_COUNT))
        .sum();
  }

  Duration computePeriod(Collection<FollowedTable> tables) {
    long seconds =
        Math.ceilDiv(sumByteCounts(tables), BYTES_PER_SECOND * UNIT_SECONDS) * UNIT_SECONDS;
    return declared.orElse(
        Duration.ofSeconds(Math.clamp(seconds, MIN_PERIOD.toSeconds(), MAX_PERIOD.toSeconds())));
  }
}
