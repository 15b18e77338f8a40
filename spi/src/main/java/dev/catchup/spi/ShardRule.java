package dev.catchup.spi;

/**
 * How a copy that does not store a record's source shard derives it from the key. Source agents
 * check it against the shard that each key really has. Thread-safe, and equal to any other instance
 * with the same options.
 */
public interface ShardRule {
  int computeShard(byte[] key);

  /** Returns the options that define the rule, and what an operator does if it is wrong. */
  String describeRule();
}
