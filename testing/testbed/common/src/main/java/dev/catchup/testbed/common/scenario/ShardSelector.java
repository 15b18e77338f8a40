package dev.catchup.testbed.common.scenario;

import java.util.List;

/** The shards that a fault applies to. */
public sealed interface ShardSelector {
  /** Shards that the scenario lists by number. */
  record Listed(List<Integer> shards) implements ShardSelector {
    public Listed {
      shards = List.copyOf(shards);
    }
  }

  /** Every shard, or one that is drawn for each repetition of the fault. */
  enum Keyword implements ShardSelector {
    RANDOM,
    ALL
  }
}
