package dev.catchup.testbed.runner.load;

import dev.catchup.testbed.common.scenario.Workload;
import java.util.Arrays;

/** Divides the workload's write rate among the shards. */
public final class ShardRates {
  private ShardRates() {}

  /** Returns writes per second by shard. Shard 0 has Zipf rank 1, and the last shards are idle. */
  public static double[] computeRates(Workload workload, int shardCount) {
    int idleCount = (int) Math.round(shardCount * workload.idleShardFraction());
    int activeCount = Math.max(shardCount - idleCount, workload.hotShards().count());
    double[] rates = new double[shardCount];
    Arrays.setAll(
        rates, shard -> shard < activeCount ? Math.pow(shard + 1, -workload.shardSkew()) : 0);
    double weightSum = Arrays.stream(rates).sum();
    for (int shard = 0; shard < activeCount; shard++) {
      double hotRate =
          shard < workload.hotShards().count() ? workload.hotShards().writesPerSecond() : 0;
      rates[shard] = rates[shard] / weightSum * workload.writesPerSecond() + hotRate;
    }
    return rates;
  }
}
