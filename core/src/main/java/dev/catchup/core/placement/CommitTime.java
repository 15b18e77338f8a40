package dev.catchup.core.placement;

/** The bounds of the wall-clock time at which a log's entry was written. */
public record CommitTime(long minMillis, long maxMillis) {
  /** For a source whose shards do not overwrite each other's keys. */
  public static final CommitTime UNORDERED = new CommitTime(Long.MIN_VALUE, Long.MAX_VALUE);

  /** For an entry that overwrites no version of another shard. */
  public static final CommitTime EARLIEST = new CommitTime(-1, -1);

  boolean isBefore(CommitTime other) {
    return maxMillis < other.minMillis;
  }
}
