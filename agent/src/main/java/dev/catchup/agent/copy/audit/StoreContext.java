package dev.catchup.agent.copy.audit;

import dev.catchup.agent.copy.link.RequestIds;
import dev.catchup.agent.support.Environment;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.SourceSchema;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** What the rounds of all view-shards of one store share. */
final class StoreContext {
  private static final int MIN_RECORD_BUDGET = 256;

  final Environment environment;
  final RequestIds requestIds;
  final Pacer pacer;
  final BiConsumer<ShardId, SourceSchema> schemaConsumer;

  /** Has each view-shard whose phase is {@link Phase.Requested}. */
  final Map<Long, ShardRounds> roundsByRequestId = new HashMap<>();

  /** Has each view-shard whose probe is open. */
  final Map<Long, Takeover> takeoversByProbeId = new HashMap<>();

  /** The view-shards that the next read visits: all but the unchanged members of idle groups. */
  final Set<ShardRounds> activeRounds = new LinkedHashSet<>();

  final OverrideBudget overrideBudget = new OverrideBudget();

  GapPolicy policy;

  /** A client waits for evidence from after this time. */
  long refreshNanos;

  /** The tables of which a record has matched the source, in any shard. */
  final Set<String> matchedTables = new HashSet<>();

  /** Whether the source is a log, whose tables may each have another form of key. */
  boolean isSourceLog;

  /** The view-shards whose open round has had a query. */
  int narrowingCount;

  /** The records that one step of all narrowing view-shards together may list. */
  int recordBudget = 131_072;

  StoreContext(
      Environment environment,
      RequestIds requestIds,
      GapPolicy policy,
      BiConsumer<ShardId, SourceSchema> schemaConsumer) {
    this.environment = environment;
    this.requestIds = requestIds;
    this.policy = policy;
    this.schemaConsumer = schemaConsumer;
    refreshNanos = environment.readNanos() - policy.roundInterval().toNanos();
    pacer = new Pacer(policy.roundInterval(), environment.readNanos());
  }

  /** Returns whether a match has shown that the options fit {@code table}. */
  boolean hasViewMatched(String table) {
    return isSourceLog ? matchedTables.contains(table) : !matchedTables.isEmpty();
  }

  /** An inference of the watermark needs every write. */
  Snapshot limitOverrides(CopyShard shard, Snapshot snapshot) {
    return shard.getSession().getRoundWatermark() == Positions.NONE
        ? snapshot
        : overrideBudget.reserveOverrides(shard.getId(), snapshot);
  }

  /** Returns how many records one view-shard's next step of narrowing may list. */
  int computeRecordBudget() {
    return Math.max(
        Math.min(MIN_RECORD_BUDGET, recordBudget), recordBudget / Math.max(1, narrowingCount));
  }
}
