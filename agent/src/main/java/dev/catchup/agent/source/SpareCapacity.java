package dev.catchup.agent.source;

import dev.catchup.agent.support.Environment;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Decides whether this agent may read the source for a peer that is behind. That adds load, so it
 * needs evidence that neither this agent nor the source is as slow as the peer. See
 * journal/takeover.md. Thread-safe.
 */
public final class SpareCapacity {
  /** Probes of one shard in a row. They end once its view-shards have moved. */
  private record Attempt(long startNanos, long lastNanos) {}

  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** An overloaded agent has good moments, and agents recover at different times. */
  private static final long OVERLOAD_HOLD_NANOS = Duration.ofSeconds(3).toNanos();

  /** A checkpoint or a change of leader delays a few shards of any agent. */
  private static final double MAX_LATE_SHARD_FRACTION = 0.1;

  /** An attempt that lasts this long has failed, so the source is slow for this shard. */
  private static final long ATTEMPT_NANOS = Duration.ofSeconds(10).toNanos();

  /** From the start of a failed attempt to that of the next. */
  private static final long RETRY_INTERVAL_NANOS = Duration.ofMinutes(2).toNanos();

  /** Exceeds the time between two probes of a view-shard whose rounds stay late. */
  private static final long MAX_PROBE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private final BooleanSupplier isStarved;
  private final Supplier<Stream<ShardHandle>> preferredShards;
  private final Function<ShardId, String> serverFinder;
  private final Environment environment;

  /** The servers of which this agent has a recent head. */
  private final Set<String> currentServers = new HashSet<>();

  private final Map<ShardId, Attempt> attemptsByShard = new HashMap<>();
  private long nextCheckNanos;
  private long overloadEndNanos;

  /**
   * Creates the check.
   *
   * @param preferredShards those of which this agent is the preferred one
   * @param serverFinder returns the name of a shard's server
   */
  public SpareCapacity(
      BooleanSupplier isStarved,
      Supplier<Stream<ShardHandle>> preferredShards,
      Function<ShardId, String> serverFinder,
      Environment environment) {
    this.isStarved = isStarved;
    this.preferredShards = preferredShards;
    this.serverFinder = serverFinder;
    this.environment = environment;
    nextCheckNanos = environment.readNanos();
    overloadEndNanos = nextCheckNanos;
  }

  /**
   * A peer that is not starved may be waiting for the source, as for a large transaction. Only this
   * agent's own reads of that server can rule that out.
   */
  public synchronized boolean permitsTakeover(ShardId shard, boolean isPeerStarved) {
    long nowNanos = environment.readNanos();
    if (nowNanos - nextCheckNanos >= 0) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      attemptsByShard.values().removeIf(attempt -> hasEnded(attempt, nowNanos));
      if (isStarved.getAsBoolean() || !checkHeads(nowNanos - RoundCall.LATE_NANOS)) {
        overloadEndNanos = nowNanos + OVERLOAD_HOLD_NANOS;
      }
    }
    return nowNanos - overloadEndNanos >= 0
        && (isPeerStarved
            || (currentServers.contains(serverFinder.apply(shard))
                && continueAttempt(shard, nowNanos)));
  }

  /** One slow broker of many delays a shard for every agent, but few of this agent's own. */
  private boolean continueAttempt(ShardId shard, long nowNanos) {
    Attempt earlier = attemptsByShard.get(shard);
    long startNanos = earlier == null ? nowNanos : earlier.startNanos();
    attemptsByShard.put(shard, new Attempt(startNanos, nowNanos));
    return nowNanos - startNanos < ATTEMPT_NANOS;
  }

  private static boolean hasEnded(Attempt attempt, long nowNanos) {
    return nowNanos - attempt.lastNanos() > MAX_PROBE_INTERVAL_NANOS
        || nowNanos - attempt.startNanos() >= RETRY_INTERVAL_NANOS;
  }

  /** Returns whether enough of the readable shards have a head since {@code minNanos}. */
  private boolean checkHeads(long minNanos) {
    currentServers.clear();
    int shardCount = 0;
    int lateCount = 0;
    for (ShardHandle shard : preferredShards.get().toList()) {
      if (shard.getSummary().read().findProblem().isEmpty()) {
        shardCount++;
        if (shard.getHeadSlot().findOwnPositionSince(minNanos) == Positions.NONE) {
          lateCount++;
        } else {
          currentServers.add(serverFinder.apply(shard.getId()));
        }
      }
    }
    return lateCount <= shardCount * MAX_LATE_SHARD_FRACTION;
  }
}
