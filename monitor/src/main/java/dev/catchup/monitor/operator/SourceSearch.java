package dev.catchup.monitor.operator;

import dev.catchup.config.AgentConfig;
import dev.catchup.config.ClusterConfig;
import dev.catchup.core.explain.SourceRecord;
import dev.catchup.core.explain.SourceState;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.protocol.OperatorCodec;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.v1.InspectionServiceGrpc;
import dev.catchup.protocol.v1.LocateRequest;
import dev.catchup.protocol.v1.LocateResponse;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks every source agent for a record at once, and merges their answers. Confined to one thread.
 */
final class SourceSearch {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** Of two agents that follow a shard, believe the one that knows a key, and has read further. */
  private static final Comparator<List<SourceRecord>> KNOWLEDGE_ORDER =
      Comparator.comparing(
          List::getFirst,
          Comparator.comparing((SourceRecord record) -> record.key() != null)
              .thenComparingLong(SourceRecord::latestPosition));

  private final BitSet selectedShards = new BitSet();
  private final BitSet unsearchedShards = new BitSet();
  private final BitSet trimmedShards = new BitSet();
  private final Map<String, BitSet> searchedShardsByAgent = new HashMap<>();
  private final SortedMap<Integer, List<SourceRecord>> recordsByShard = new TreeMap<>();
  private Problem problem =
      new Problem(Reason.SOURCE_AGENT_UNREACHABLE, "no source agent follows the shard");
  private long problemAgeMillis = -1;
  private long headAgeMillis;

  private SourceSearch() {}

  static SourceSearch searchSource(
      OperatorContext context, LocateRequest target, List<Integer> shards)
      throws InterruptedException {
    ClusterConfig config = context.config().get();
    LocateRequest request =
        target.toBuilder().setMaxHeadAgeMillis(config.audit().maxVerdictAge().toMillis()).build();
    SourceSearch search = new SourceSearch();
    shards.forEach(search.selectedShards::set);
    search.unsearchedShards.or(search.selectedShards);
    List<AgentConfig> agents = config.listSourceAgents();
    BlockingQueue<Runnable> replies = new ArrayBlockingQueue<>(Math.max(1, agents.size()));
    for (AgentConfig agent : agents) {
      CompletableFuture<LocateResponse> call =
          context
              .agents()
              .callAgent(
                  agent.name(),
                  InspectionServiceGrpc::newStub,
                  CALL_TIMEOUT,
                  (stub, observer) -> stub.locateRecords(request, observer));
      var _ =
          call.whenComplete(
              (response, error) -> replies.add(() -> search.mergeReply(agent, response, error)));
    }
    for (int count = 0; count < agents.size() && !search.isConclusive(); count++) {
      replies.take().run();
    }
    return search;
  }

  List<SourceRecord> listRecords() {
    return recordsByShard.values().stream().flatMap(List::stream).toList();
  }

  /** Returns the lowest shard that no agent has searched at a fresh head, or -1. */
  int findUnsearchedShard() {
    return unsearchedShards.nextSetBit(0);
  }

  /** Like {@link #findUnsearchedShard}, but accepts a search of a log's retained part. */
  int findUnavailableShard() {
    return unsearchedShards.stream()
        .filter(shard -> !trimmedShards.get(shard))
        .findFirst()
        .orElse(-1);
  }

  boolean hasSearched(String agentName, int shard) {
    BitSet searchedShards = searchedShardsByAgent.get(agentName);
    return searchedShards != null && searchedShards.get(shard);
  }

  Optional<String> findRespondingAgent() {
    return searchedShardsByAgent.keySet().stream().findAny();
  }

  Optional<String> findSearchingAgent(int shard) {
    return searchedShardsByAgent.keySet().stream()
        .filter(name -> hasSearched(name, shard))
        .findAny();
  }

  /** Meaningful if some agent has not searched one of its shards. */
  Problem getProblem() {
    return problem;
  }

  long getProblemAgeMillis() {
    return problemAgeMillis;
  }

  long getHeadAgeMillis() {
    return headAgeMillis;
  }

  /**
   * A committed record needs only one answer for each shard, so a paused agent costs no time. One
   * that only a copy holds is known to just one of the shard's agents.
   */
  private boolean isConclusive() {
    return unsearchedShards.isEmpty()
        && listRecords().stream()
            .anyMatch(
                record -> record.key() != null && record.state() != SourceState.NEVER_COMMITTED);
  }

  private void mergeReply(
      AgentConfig agent, @Nullable LocateResponse response, @Nullable Throwable error) {
    if (response == null) {
      // An agent that answers knows more about the cause than one that does not.
      if (problem.reason() == Reason.SOURCE_AGENT_UNREACHABLE && error != null) {
        problem = new Problem(Reason.SOURCE_AGENT_UNREACHABLE, String.valueOf(error.getMessage()));
      }
      return;
    }
    if (response.hasProblem()) {
      Problem reported = ReportCodec.decodeProblem(response.getProblem());
      problem =
          new Problem(reported.reason(), "source agent " + agent.name() + ": " + reported.detail());
      problemAgeMillis = response.getProblemAgeMillis() > 0 ? response.getProblemAgeMillis() : -1;
    }
    BitSet searchedShards = new BitSet();
    response.getSearchedShardsList().forEach(searchedShards::set);
    searchedShardsByAgent.put(agent.name(), searchedShards);
    unsearchedShards.andNot(searchedShards);
    response.getTrimmedShardsList().forEach(trimmedShards::set);
    headAgeMillis = Math.max(headAgeMillis, response.getHeadAgeMillis());
    response.getRecordsList().stream()
        .map(OperatorCodec::decodeSourceRecord)
        .filter(record -> selectedShards.get(record.shard()))
        .collect(Collectors.groupingBy(SourceRecord::shard))
        .forEach(
            (shard, records) ->
                recordsByShard.merge(shard, records, BinaryOperator.maxBy(KNOWLEDGE_ORDER)));
  }
}
