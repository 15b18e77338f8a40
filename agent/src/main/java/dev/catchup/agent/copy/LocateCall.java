package dev.catchup.agent.copy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import dev.catchup.config.AgentConfig;
import dev.catchup.core.placement.KeyHolder;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.protocol.PlacementCodec;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.Transport;
import dev.catchup.protocol.v1.DeleteListProto;
import dev.catchup.protocol.v1.DeleteRangeProto;
import dev.catchup.protocol.v1.KeyHolderProto;
import dev.catchup.protocol.v1.KeyLookupRequest;
import dev.catchup.protocol.v1.KeyLookupResponse;
import dev.catchup.protocol.v1.ShardExtentProto;
import dev.catchup.protocol.v1.ShardLookupProto;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** One lookup of some keys, by the source agents of each shard in turn. */
final class LocateCall {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration STORE_CALL_TIMEOUT = Duration.ofSeconds(15);

  private final Map<Integer, AuditedShard> shards;
  private final KeyLookupRequest.Builder request;
  private final Map<Integer, ShardLookupProto.Builder> lookups = new HashMap<>();
  private final ListMultimap<KeyId, KeyHolder> holdersByKey = ArrayListMultimap.create();
  private final ListMultimap<KeyId, Integer> pendingShardsByKey = ArrayListMultimap.create();
  private final Map<Integer, ShardExtentProto> extentsByShard = new TreeMap<>();
  private final Map<Integer, DeleteListProto> deletesByShard = new HashMap<>();
  private final Map<Integer, Problem> problemsByShard = new TreeMap<>();

  LocateCall(Map<Integer, AuditedShard> shards, KeyLookupRequest header, boolean needsNewHead) {
    this.shards = shards;
    request = header.toBuilder().setNeedsNewHead(needsNewHead);
  }

  Set<Integer> getShards() {
    return shards.keySet();
  }

  void requestExactTimes() {
    request.setNeedsExactTimes(true);
  }

  void addRecordForAllShards(KeyId key, long fingerprint) {
    PlacementCodec.encodeRecord(key, fingerprint, request::addCommonRecords);
  }

  void addRecord(int shard, KeyId key, long fingerprint) {
    PlacementCodec.encodeRecord(key, fingerprint, getLookup(shard)::addRecords);
  }

  void requestDeletes(int shard, DeleteRangeProto range) {
    getLookup(shard).setDeleteRange(range);
  }

  void sendRequests(SourceAgentClient client) {
    Set<Integer> remainingShards =
        Set.copyOf(request.getCommonRecordsCount() > 0 ? shards.keySet() : lookups.keySet());
    // A failover during the call would otherwise repeat the agent that has just failed.
    Map<Integer, List<AgentConfig>> agentsByShard =
        Maps.toMap(remainingShards, shard -> requireNonNull(shards.get(shard)).listSourceAgents());
    for (int attempt = 0; !remainingShards.isEmpty(); attempt++) {
      Map<String, AgentConfig> agentsByName = new HashMap<>();
      Map<String, KeyLookupRequest.Builder> requestsByName = new HashMap<>();
      for (int shard : remainingShards) {
        List<AgentConfig> agents = requireNonNull(agentsByShard.get(shard));
        if (attempt < agents.size()) {
          AgentConfig agent = agents.get(attempt);
          agentsByName.put(agent.name(), agent);
          requestsByName
              .computeIfAbsent(agent.name(), _ -> request.clone())
              .addShards(getLookup(shard));
        }
      }
      try (ExecutorService executor =
          Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory())) {
        requestsByName.forEach(
            (name, part) ->
                executor.execute(
                    () ->
                        sendRequest(client, requireNonNull(agentsByName.get(name)), part.build())));
      }
      remainingShards = requestsByName.isEmpty() ? Set.of() : Set.copyOf(problemsByShard.keySet());
    }
  }

  List<KeyHolder> getHolders(KeyId key) {
    return holdersByKey.get(key);
  }

  /** Returns the shards in which an open transaction may have written {@code key}. */
  List<Integer> getPendingShards(KeyId key) {
    return pendingShardsByKey.get(key);
  }

  /** Returns the extents of the shards that have answered, in ascending order of the shards. */
  Map<Integer, ShardExtentProto> getExtents() {
    return extentsByShard;
  }

  Map<Integer, DeleteListProto> getDeletes() {
    return deletesByShard;
  }

  /** Skips the next round of each shard without an answer, which may be missing its records. */
  void skipFailedShards() {
    problemsByShard.forEach(
        (shard, problem) -> requireNonNull(shards.get(shard)).skipNextRoundIfReadable(problem));
  }

  /** Returns the shards for which no agent has answered. */
  Map<Integer, Problem> getProblems() {
    return problemsByShard;
  }

  private ShardLookupProto.Builder getLookup(int shard) {
    return lookups.computeIfAbsent(shard, this::createLookup);
  }

  private ShardLookupProto.Builder createLookup(int shard) {
    ShardLookupProto.Builder lookup = ShardLookupProto.newBuilder().setShard(shard);
    long watermark = requireNonNull(shards.get(shard)).getStoredWatermark();
    return watermark == Positions.NONE ? lookup : lookup.setWatermark(watermark);
  }

  private void sendRequest(SourceAgentClient client, AgentConfig agent, KeyLookupRequest part) {
    KeyLookupResponse response;
    try {
      response =
          client.locateKeys(
              agent, part, part.getNeedsExactTimes() ? STORE_CALL_TIMEOUT : CALL_TIMEOUT);
    } catch (StatusRuntimeException e) {
      Problem problem =
          new Problem(
              Reason.SOURCE_AGENT_UNREACHABLE,
              "the call failed with " + Transport.describeError(e));
      for (ShardLookupProto lookup : part.getShardsList()) {
        recordProblem(agent, lookup.getShard(), problem);
        requireNonNull(shards.get(lookup.getShard())).leaveSourceAgent(agent);
      }
      return;
    }
    recordResponse(agent, part, response);
  }

  private synchronized void recordResponse(
      AgentConfig agent, KeyLookupRequest part, KeyLookupResponse response) {
    part.getShardsList().forEach(lookup -> problemsByShard.remove(lookup.getShard()));
    response
        .getProblemsMap()
        .forEach(
            (shard, problem) -> recordProblem(agent, shard, ReportCodec.decodeProblem(problem)));
    extentsByShard.putAll(response.getExtentsMap());
    deletesByShard.putAll(response.getDeletesMap());
    for (KeyHolderProto holder : response.getPendingHoldersList()) {
      pendingShardsByKey.put(new KeyId(holder.getKeyHigh(), holder.getKeyLow()), holder.getShard());
    }
    for (KeyHolderProto holder : response.getHoldersList()) {
      if (!response.containsProblems(holder.getShard())) {
        holdersByKey.put(
            new KeyId(holder.getKeyHigh(), holder.getKeyLow()),
            PlacementCodec.decodeHolder(holder));
      }
    }
  }

  private synchronized void recordProblem(AgentConfig agent, int shard, Problem problem) {
    problemsByShard.put(
        shard,
        new Problem(
            problem.reason(),
            "source agent %s at %s cannot look up keys in shard %d: %s"
                .formatted(agent.name(), agent.address(), shard, problem.detail())));
  }
}
