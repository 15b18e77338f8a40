package dev.catchup.simulation.node;

import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.inventory.Assignment;
import dev.catchup.core.inventory.Settings;
import dev.catchup.core.recovery.LogPosition;
import dev.catchup.core.recovery.ReadQuorum;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.verdict.Measurement;
import dev.catchup.core.verdict.MonitorState;
import dev.catchup.core.verdict.ReadTime;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.protocol.FindingCodec;
import dev.catchup.protocol.GroupListCodec;
import dev.catchup.protocol.ReportResponse;
import dev.catchup.protocol.v1.CollectResponse;
import dev.catchup.protocol.v1.FindingOfferProto;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Drives a {@link MonitorState} as a monitor's collector, proposer and status endpoint do. */
public final class MonitorNode extends Node {
  /** A client's request, waiting for the read barrier. */
  private record Request(long millis, ReadQuorum quorum) {}

  private static final long CALL_TIMEOUT_MILLIS = 5_000;
  private static final long BARRIER_TIMEOUT_MILLIS = 2_000;

  private final Cluster cluster;
  private final RaftModel raft;
  private final List<Request> requests = new ArrayList<>();
  private final Set<String> pendingAgentNames = new HashSet<>();
  private final Map<String, OptionalLong> cursorsByAgent = new HashMap<>();
  private RaftDisk diskBackup = RaftDisk.EMPTY;
  private MonitorState state = new MonitorState(createSettings(Assignment.NO_OWNER), 0);

  MonitorNode(int index, Cluster cluster, RandomGenerator random) {
    super("monitor-" + index, cluster.scheduler, random);
    this.cluster = cluster;
    raft = new RaftModel(this, cluster, random);
  }

  public void backUpDisk() {
    diskBackup = raft.getDisk();
  }

  /** Replaces the disk of a stopped monitor with an empty one, or with the last backup. */
  public void replaceDisk(boolean isEmpty) {
    raft.setDisk(isEmpty ? RaftDisk.EMPTY : diskBackup);
  }

  /** Serves a client's request for the verdict. */
  public void requestVerdict() {
    long requestMillis = scheduler.getMillis();
    schedule(
        0,
        () -> {
          Request request = new Request(requestMillis, raft.startQuorumRead());
          requests.add(request);
          schedule(
              BARRIER_TIMEOUT_MILLIS,
              () -> {
                if (requests.remove(request)) {
                  cluster
                      .getObserver()
                      .observeReply(getVerdict(OptionalLong.of(readNanos())), request.millis());
                }
              });
        });
  }

  RaftModel getRaft() {
    return raft;
  }

  void loadConfiguration() {
    state.applySettings(createSettings(cluster.getOwner().getName()));
  }

  void applyEntry(RaftEntry entry) {
    if (entry.batch != null) {
      scheduler.trace(() -> getName() + " applies index=" + entry.index + " " + entry.batch);
      state.applyBatch(entry.batch, readNanos());
      cluster.committedLog.publishFindings(
          entry.index, entry.batch, state.listOpenFindings(), cluster.getObserver());
    }
    if (random.nextInt(4) == 0) {
      raft.setDisk(raft.getDisk().withSnapshot(entry, state.createSnapshot()));
    }
  }

  @Override
  protected void initializeProcess() {
    state = new MonitorState(createSettings(cluster.getOwner().getName()), readNanos());
    Optional.ofNullable(raft.getDisk().snapshot())
        .ifPresent(snapshot -> state.restoreSnapshot(snapshot, readNanos()));
    requests.clear();
    pendingAgentNames.clear();
    cursorsByAgent.clear();
    raft.start();
    scheduleRepeatedly(
        Parameters.ROUND_INTERVAL_MILLIS / 2,
        () -> {
          // A host that has never had the view-shard has nothing to report.
          for (CopyAgentNode agent :
              cluster.copyAgents.subList(0, cluster.copyAgents.indexOf(cluster.getOwner()) + 1)) {
            pollAgent(agent);
          }
        });
  }

  @Override
  protected void finishEvent() {
    if (raft.canAppend() && state.hasPendingChanges()) {
      state.planBatch(readNanos(), readWallMillis()).ifPresent(raft::appendEntry);
    }
    Verdict verdict = getVerdict(OptionalLong.empty());
    cluster.getObserver().observeLocalVerdict(verdict, raft.isLeader());
    requests.removeIf(
        request -> {
          LogPosition applied = raft.getAppliedEntry().getPosition();
          boolean isCurrent =
              request
                  .quorum()
                  .findReadPosition()
                  .filter(position -> position.term() > 0 && !applied.isBefore(position))
                  .isPresent();
          if (isCurrent) {
            scheduler.trace(() -> getName() + " replies " + verdict);
            cluster.getObserver().observeReply(verdict, request.millis());
          }
          return isCurrent;
        });
  }

  private void pollAgent(CopyAgentNode agent) {
    String name = agent.getName();
    if (!pendingAgentNames.add(name)) {
      return;
    }
    long requestNanos = readNanos();
    Measurement measurement = getVerdict(OptionalLong.empty()).measurement();
    String evidenceLabel = measurement == null ? "" : measurement.sourceAgent();
    TableBackup backup = state.listBackups(name).get(Cluster.VIEW_SHARD);
    FindingOffer offer = raft.isLeader() ? state.takeOffers(name).get(Cluster.VIEW_SHARD) : null;
    FindingOfferProto encoded =
        offer == null ? null : FindingCodec.encodeOffer(Cluster.VIEW_SHARD, offer);
    OptionalLong cursor = cursorsByAgent.getOrDefault(name, OptionalLong.empty());
    cursorsByAgent.remove(name);
    cluster.network.<CollectResponse>call(
        this,
        agent,
        CALL_TIMEOUT_MILLIS,
        respond -> respond.accept(agent.collectReports(cursor, backup, encoded, evidenceLabel)),
        response -> {
          pendingAgentNames.remove(name);
          response.ifPresentOrElse(
              present -> recordResponse(name, present, requestNanos),
              () -> state.recordCallFailure(name, "no response", requestNanos));
        });
  }

  private void recordResponse(String name, CollectResponse response, long requestNanos) {
    if (ReportResponse.decodeResponse(response, new GroupListCodec())
        .recordIn(state, name, requestNanos, readNanos())) {
      cursorsByAgent.put(name, OptionalLong.of(response.getCursor()));
    }
  }

  private Verdict getVerdict(OptionalLong noQuorumSinceNanos) {
    return state
        .getVerdict(Cluster.VIEW_SHARD, new ReadTime(readNanos(), 0, noQuorumSinceNanos))
        .orElseThrow();
  }

  private static Settings createSettings(String owner) {
    return new Settings(
        Parameters.MAX_VERDICT_AGE,
        Map.of(Cluster.VIEW_SHARD.view(), Parameters.MAX_LAG),
        new TreeMap<>(Map.of(Cluster.VIEW_SHARD, owner)));
  }
}
