package dev.catchup.monitor.operator;

import com.google.common.collect.Sets;
import dev.catchup.config.AgentConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.protocol.v1.CommitBoundsRequest;
import dev.catchup.protocol.v1.CommitBoundsResponse;
import dev.catchup.protocol.v1.SourceRecordServiceGrpc;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.CommitProbe;
import dev.catchup.spi.source.ShardCommitProbe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Collects the bounds of a {@link CommitProbe} or a {@link ShardCommitProbe}, for one wait.
 * Thread-safe.
 */
final class CommitBounds {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final OperatorContext context;
  private final Map<Integer, Long> boundsByNumber = new ConcurrentHashMap<>();
  private final Map<ShardId, Long> boundsByShard = new ConcurrentHashMap<>();

  /** Of the shards whose bounds were lacking since the last request. */
  private final Set<Integer> missingNumbers = ConcurrentHashMap.newKeySet();

  private final Set<String> calledAgents = ConcurrentHashMap.newKeySet();
  private volatile long retryNanos = System.nanoTime();

  CommitBounds(OperatorContext context, Set<Integer> numbers) {
    this.context = context;
    context.config().get().source().listParts().stream()
        .filter(
            server ->
                !(server.source() instanceof CommitProbe
                    || server.source() instanceof ShardCommitProbe))
        .forEach(
            server ->
                numbers.stream()
                    .filter(server.shards()::containsShard)
                    .forEach(number -> boundsByNumber.put(number, Positions.NONE)));
    missingNumbers.addAll(Sets.difference(numbers, boundsByNumber.keySet()));
  }

  /** Returns empty until a source agent has read the bound. */
  OptionalLong findBound(ShardId shard) {
    Long bound = boundsByShard.getOrDefault(shard, boundsByNumber.get(shard.number()));
    if (bound == null) {
      missingNumbers.add(shard.number());
    }
    return bound == null ? OptionalLong.empty() : OptionalLong.of(bound);
  }

  /** Asks for the missing bounds, without waiting. Each answer is a bound, so the lowest counts. */
  void requestBounds() {
    if (missingNumbers.isEmpty() || System.nanoTime() - retryNanos < 0) {
      return;
    }
    List<Integer> missing = List.copyOf(missingNumbers);
    missing.forEach(missingNumbers::remove);
    retryNanos = System.nanoTime() + RETRY_INTERVAL_NANOS;
    CommitBoundsRequest request = CommitBoundsRequest.newBuilder().addAllShards(missing).build();
    ClusterConfig config = context.config().get();
    config.listSourceAgents().stream()
        .map(AgentConfig::name)
        .filter(calledAgents::add)
        .forEach(agent -> callAgent(agent, request));
  }

  private void callAgent(String agent, CommitBoundsRequest request) {
    var _ =
        context
            .agents()
            .<SourceRecordServiceGrpc.SourceRecordServiceStub, CommitBoundsResponse>callAgent(
                agent,
                SourceRecordServiceGrpc::newStub,
                CALL_TIMEOUT,
                (stub, observer) -> stub.readCommitBounds(request, observer))
            .whenComplete(
                (response, _) -> {
                  if (response != null) {
                    response
                        .getBoundsByShardMap()
                        .forEach((number, bound) -> boundsByNumber.merge(number, bound, Math::min));
                    response
                        .getTableBoundsList()
                        .forEach(
                            bound ->
                                boundsByShard.merge(
                                    new ShardId(bound.getTable(), bound.getShard()),
                                    bound.getBound(),
                                    Math::min));
                  }
                  calledAgents.remove(agent);
                });
  }
}
