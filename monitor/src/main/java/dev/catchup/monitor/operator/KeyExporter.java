package dev.catchup.monitor.operator;

import com.google.protobuf.ByteString;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.verdict.Finding;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.core.verdict.ViewShard;
import dev.catchup.protocol.OperatorCodec;
import dev.catchup.protocol.v1.AffectedKeyProto;
import dev.catchup.protocol.v1.FindKeysRequest;
import dev.catchup.protocol.v1.FindKeysResponse;
import dev.catchup.protocol.v1.GapKeysRequest;
import dev.catchup.protocol.v1.GapKeysResponse;
import dev.catchup.protocol.v1.InspectionServiceGrpc;
import dev.catchup.protocol.v1.RecordKeyProto;
import dev.catchup.protocol.v1.StoreServiceGrpc;
import dev.catchup.spi.KeyId;
import io.grpc.Channel;
import io.grpc.stub.AbstractStub;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Fetches the keys of findings from the agents, a page at a time. One export; not thread-safe. */
public final class KeyExporter {
  /** One affected key. It lacks its bytes if neither store has them. */
  public record Row(Finding finding, AffectedKeyProto gap) {
    /** Returns empty also for a key that is not valid UTF-8. */
    public Optional<String> findKeyText() {
      return findKeyBytes().filter(ByteString::isValidUtf8).map(ByteString::toStringUtf8);
    }

    public Optional<String> findKeyHex() {
      return findKeyBytes().map(key -> HexFormat.of().formatHex(key.toByteArray()));
    }

    public GapKind getKind() {
      return GapKind.valueOf(gap.getKind());
    }

    Optional<ByteString> findKeyBytes() {
      return Optional.of(gap.getKey()).filter(RecordKeyProto::hasKey).map(RecordKeyProto::getKey);
    }
  }

  /** Receives the rows; may block. */
  public interface PageConsumer {
    void acceptPage(List<Row> rows) throws InterruptedException;
  }

  /** Each page costs the source agent one pass over the view-shard's gaps. */
  private static final int PAGE_SIZE = 50_000;

  private static final int MAX_PROBLEM_COUNT = 100;

  private final OperatorContext context;
  private final Duration callTimeout;
  private final PageConsumer consumer;
  private final List<String> problems = new ArrayList<>();

  /** Remembered, so that a paused agent costs one timeout and not one for each view-shard. */
  private final Map<String, AgentClient.CallException> timeoutsByAgent = new HashMap<>();

  private long keyCount;

  public KeyExporter(OperatorContext context, Duration callTimeout, PageConsumer consumer) {
    this.context = context;
    this.callTimeout = callTimeout;
    this.consumer = consumer;
  }

  /** Exports up to {@code maxKeyCount} keys of {@code findings}, by view, shard and position. */
  public void exportKeys(List<Finding> findings, long maxKeyCount) throws InterruptedException {
    SortedMap<ViewShard, List<Finding>> findingsByViewShard =
        findings.stream()
            .collect(Collectors.groupingBy(Finding::viewShard, TreeMap::new, Collectors.toList()));
    for (Map.Entry<ViewShard, List<Finding>> entry : findingsByViewShard.entrySet()) {
      Verdict verdict = context.findVerdict(entry.getKey(), OptionalLong.empty()).orElse(null);
      try {
        if (verdict == null || verdict.measurement() == null) {
          addProblem(
              entry.getKey(), "this monitor has no audit result, and so no source agent to ask");
        } else {
          exportViewShard(
              verdict, verdict.measurement().sourceAgent(), entry.getValue(), maxKeyCount);
        }
      } catch (AgentClient.CallException e) {
        addProblem(entry.getKey(), String.valueOf(e.getMessage()));
      }
    }
  }

  public long getKeyCount() {
    return keyCount;
  }

  /** Returns the first causes for which keys are missing; empty if none is. */
  public List<String> getProblems() {
    return problems;
  }

  private void exportViewShard(
      Verdict verdict, String sourceAgent, List<Finding> findings, long maxKeyCount)
      throws AgentClient.CallException, InterruptedException {
    Map<Long, Finding> findingsByGroupId = new HashMap<>();
    findings.forEach(finding -> findingsByGroupId.put(finding.group().id(), finding));
    GapKeysRequest.Builder request =
        GapKeysRequest.newBuilder()
            .setSession(OperatorContext.createSession(verdict))
            .addAllGroupIds(findingsByGroupId.keySet());
    Set<Long> trackerIds = new HashSet<>();
    Map<Long, Long> countsByGroupId = new HashMap<>();
    boolean isTrackerComplete = true;
    while (keyCount < maxKeyCount) {
      GapKeysRequest pageRequest =
          request.setMaxKeyCount((int) Math.min(PAGE_SIZE, maxKeyCount - keyCount)).build();
      GapKeysResponse page =
          callAgent(
              sourceAgent,
              InspectionServiceGrpc::newStub,
              (stub, observer) -> stub.listGapKeys(pageRequest, observer));
      trackerIds.add(page.getTrackerId());
      isTrackerComplete &= page.getIsComplete();
      page.getKeysList().forEach(gap -> countsByGroupId.merge(gap.getGroupId(), 1L, Long::sum));
      consumer.acceptPage(
          addKeyBytes(verdict, page.getKeysList()).stream()
              .map(
                  gap ->
                      new Row(Objects.requireNonNull(findingsByGroupId.get(gap.getGroupId())), gap))
              .toList());
      keyCount += page.getKeysCount();
      if (!page.getHasMore()) {
        checkCompleteness(findings, isTrackerComplete, trackerIds, countsByGroupId);
        return;
      }
      request.setAfter(page.getKeysList().getLast());
    }
  }

  /**
   * A finding's own tracker lists fewer keys only after a repair; another may not know the group.
   */
  private void checkCompleteness(
      List<Finding> findings,
      boolean isTrackerComplete,
      Set<Long> trackerIds,
      Map<Long, Long> countsByGroupId) {
    if (!isTrackerComplete) {
      addProblem(
          findings.getFirst().viewShard(),
          "the source agent is still identifying the incorrect keys, or has reached its limit of tracked keys; repair those that are listed, then export again");
      return;
    }
    for (Finding finding : findings) {
      long count = countsByGroupId.getOrDefault(finding.group().id(), 0L);
      if (count < finding.group().recordCount()
          && !trackerIds.equals(Set.of(finding.round().trackerId()))) {
        addProblem(
            finding.viewShard(),
            "after a restart or failover, the source agent lists %d of the %d keys of finding f-%d"
                .formatted(count, finding.group().recordCount(), finding.id()));
      }
    }
  }

  /** Completes the keys that the source never had or has forgotten, from the copy. */
  private List<AffectedKeyProto> addKeyBytes(Verdict verdict, List<AffectedKeyProto> gaps)
      throws InterruptedException {
    ViewShard viewShard = verdict.viewShard();
    FindKeysRequest request =
        FindKeysRequest.newBuilder()
            .setView(viewShard.view())
            .setShard(viewShard.shard())
            .addAllKeys(
                gaps.stream().map(AffectedKeyProto::getKey).filter(key -> !key.hasKey()).toList())
            .build();
    if (request.getKeysCount() == 0) {
      return gaps;
    }
    Map<KeyId, RecordKeyProto> keysById = new HashMap<>();
    try {
      FindKeysResponse response =
          callAgent(
              verdict.owner(),
              StoreServiceGrpc::newStub,
              (stub, observer) -> stub.findKeys(request, observer));
      response.getKeysList().forEach(key -> keysById.put(OperatorCodec.decodeKeyId(key), key));
      if (keysById.size() < request.getKeysCount()) {
        addProblem(
            viewShard,
            "neither store has the names of "
                + (request.getKeysCount() - keysById.size())
                + " keys");
      }
    } catch (AgentClient.CallException e) {
      addProblem(
          viewShard, request.getKeysCount() + " keys have no name, because " + e.getMessage());
    }
    return gaps.stream()
        .map(
            gap ->
                gap.toBuilder()
                    .setKey(
                        keysById.getOrDefault(
                            OperatorCodec.decodeKeyId(gap.getKey()), gap.getKey()))
                    .build())
        .toList();
  }

  private <S extends AbstractStub<S>, R> R callAgent(
      String agent, Function<Channel, S> stubFactory, AgentClient.Invocation<S, R> invocation)
      throws AgentClient.CallException, InterruptedException {
    AgentClient.CallException earlierTimeout = timeoutsByAgent.get(agent);
    if (earlierTimeout != null) {
      throw earlierTimeout;
    }
    long deadlineNanos = System.nanoTime() + callTimeout.toNanos();
    try {
      return AgentClient.awaitResponse(
          context.agents().callAgent(agent, stubFactory, callTimeout, invocation));
    } catch (AgentClient.CallException e) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        timeoutsByAgent.put(agent, e);
      }
      throw e;
    }
  }

  private void addProblem(ViewShard viewShard, String detail) {
    if (problems.size() < MAX_PROBLEM_COUNT) {
      problems.add(viewShard + ": " + detail);
    }
  }
}
