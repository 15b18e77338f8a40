package dev.catchup.testbed.copyhost.source;

/** The source's log, with one partition per shard. */
public interface SourceLog {
  /** What a connection is tuned for. */
  enum FetchMode {
    /** Follows the head of many shards with few, large requests. */
    TAIL,
    /** Reads entries that are known to exist, in small batches. */
    HISTORY
  }

  LogFetcher openFetcher(FetchMode mode);
}
