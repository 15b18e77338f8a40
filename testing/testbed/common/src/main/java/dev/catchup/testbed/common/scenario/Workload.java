package dev.catchup.testbed.common.scenario;

/**
 * The load on the source store and on the monitors.
 *
 * @param writesPerSecond the rate of the whole store, without the additional rate of hot shards
 * @param shardSkew the Zipf exponent over shards; 0 is uniform
 * @param keySkew the Zipf exponent over the keys of a shard; 0 is uniform
 * @param bodyText the text whose excerpts are the bodies of documents; empty for random words
 */
public record Workload(
    long initialRecordCount,
    double writesPerSecond,
    double shardSkew,
    double keySkew,
    HotShards hotShards,
    double idleShardFraction,
    Mix mix,
    ValueBytes valueBytes,
    String bodyText,
    double statusQueriesPerSecond) {
  /** Shards 0 to {@code count - 1} each receive {@code writesPerSecond} additional writes. */
  public record HotShards(int count, double writesPerSecond) {}

  /** The fractions of the writes, which add up to 1. */
  public record Mix(double insert, double update, double delete) {}

  /** The inclusive bounds of a document's size. */
  public record ValueBytes(int min, int max) {}

  public double getTotalWritesPerSecond() {
    return writesPerSecond + hotShards.count() * hotShards.writesPerSecond();
  }
}
