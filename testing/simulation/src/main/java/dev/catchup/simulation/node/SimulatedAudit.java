package dev.catchup.simulation.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.catchup.agent.copy.ReadTime;
import dev.catchup.agent.copy.audit.CompletedRead;
import dev.catchup.agent.copy.audit.CopyShard;
import dev.catchup.agent.copy.audit.StoreAudit;
import dev.catchup.agent.copy.link.LinkEvent;
import dev.catchup.agent.copy.link.RequestIds;
import dev.catchup.config.NodeAddress;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.v1.CopyFrame;
import dev.catchup.protocol.v1.RoundRequest;
import dev.catchup.protocol.v1.RoundRequests;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.store.AuditedCopy;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.copy.Watermark;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Runs a {@link StoreAudit} on the simulated store, as its loop and its reading thread do. */
final class SimulatedAudit implements StoreAudit.Actions {
  private static final int RECORD_BUDGET = 256;

  private final Cluster cluster;
  private final CopyAgentNode node;
  private final CopyShard shard;
  private final AuditedCopy store;
  private final RoundObserver observer;
  private final StoreAudit audit;
  private final Map<NodeAddress, SimulatedLink> links = new HashMap<>();
  private final Deque<Runnable> postedEvents = new ArrayDeque<>();
  private final long readDurationMillis;

  /** The changes of the store that the index reflects; -1 before the first scan. */
  private int changeCount;

  /** Identifies the only timer that may start a read; 0 during a read or the first scan. */
  private long readTimerId;

  private Runnable replyObservation = () -> {};
  private long timerCount;
  private boolean isClosed;

  SimulatedAudit(
      Cluster cluster,
      CopyAgentNode node,
      CopyShard shard,
      int changeCount,
      long readDurationMillis,
      RoundObserver observer) {
    this.cluster = cluster;
    this.node = node;
    this.shard = shard;
    this.changeCount = changeCount;
    this.readDurationMillis = readDurationMillis;
    this.observer = observer;
    store = cluster.getAuditedCopy();
    WatermarkKind kind = cluster.parameters.watermarkKind;
    GapPolicy policy =
        new GapPolicy(
            kind == WatermarkKind.CONTIGUOUS,
            kind == WatermarkKind.INFERRED,
            Parameters.GAP_TIMEOUT,
            Duration.ofMillis(Parameters.ROUND_INTERVAL_MILLIS));
    RoundRequests header = RoundRequests.newBuilder().setView(Cluster.VIEW_SHARD.view()).build();
    audit = new StoreAudit(header, policy, new RequestIds(0), this, node);
  }

  void start(long scanMillis) {
    audit.addShard(shard);
    List<NodeAddress> agents =
        cluster.sourceAgents.stream().map(agent -> agent.createConfig().getNodeAddress()).toList();
    audit.applySettings(audit.getPolicy(), _ -> agents);
    node.schedule(scanMillis, this::scheduleRead);
  }

  CopyShard getShard() {
    return shard;
  }

  String getSourceAgentName() {
    return audit.listSourceAgents(shard.getId()).getFirst().name();
  }

  int getChangeCount() {
    return changeCount;
  }

  void close() {
    isClosed = true;
    audit.close();
  }

  @Override
  public void subscribe(NodeAddress agent) {
    SourceAgentNode sourceAgent =
        cluster.sourceAgents.stream()
            .filter(candidate -> candidate.getName().equals(agent.name()))
            .findFirst()
            .orElseThrow();
    SimulatedLink link =
        new SimulatedLink(
            cluster, node, sourceAgent, () -> observer.recordState(store.peekState()));
    links.put(agent, link);
    link.open(0, (event, bounds) -> postEvent(() -> acceptEvent(agent, event, bounds)));
  }

  @Override
  public void unsubscribe(NodeAddress agent) {
    requireNonNull(links.remove(agent)).close(0);
  }

  @Override
  public void sendFrame(NodeAddress agent, CopyFrame.Builder frame) {
    for (RoundRequests rounds : frame.getRoundsList()) {
      for (RoundRequest request : rounds.getRequestsList()) {
        cluster.scheduler.trace(
            () ->
                "%s to %s %s"
                    .formatted(
                        node.getName(),
                        agent.name(),
                        request.hasProbedDelay()
                            ? "probe"
                            : AuditCodec.decodeCopyMessage(request.getMessage())));
        if (request.getMessage().hasSnapshot() && !request.getReusesHead()) {
          observer.recordSnapshot(
              cluster.scheduler.getMillis() - rounds.getSnapshotAgeMillis(), store.readState());
        }
      }
    }
    requireNonNull(links.get(agent)).getLink().sendFrame(frame);
  }

  @Override
  public void hurryRenewal(NodeAddress agent) {
    requireNonNull(links.get(agent)).getLink().hurryRenewal();
  }

  @Override
  public void rescheduleRead() {
    if (readTimerId != 0) {
      scheduleRead();
    }
  }

  @Override
  public void scheduleDeferredStep() {
    Runnable observation = replyObservation;
    postEvent(
        () -> {
          audit.runDeferredStep();
          observation.run();
        });
  }

  @Override
  public void applySchema(ShardId shardId, SourceSchema schema) {
    throw new AssertionError("the simulated source has no schema");
  }

  private void postEvent(Runnable event) {
    postedEvents.add(event);
    node.schedule(0, () -> postedEvents.remove().run());
  }

  private void acceptEvent(NodeAddress agent, LinkEvent event, HistoryBounds bounds) {
    if (!isClosed) {
      audit.setRecordBudget(observer.isNarrowingLimited() ? 0 : RECORD_BUDGET);
      if (event instanceof LinkEvent.Replies replies) {
        replyObservation = () -> observer.observeReplies(shard, replies, bounds);
      }
      audit.acceptEvent(agent, event);
      switch (event) {
        case LinkEvent.Replies _ -> replyObservation.run();
        case LinkEvent.Renewal _ -> observer.observeIdleResult(shard);
        case LinkEvent.Renewing _ -> {}
        default -> cluster.scheduler.trace(() -> node.getName() + " " + agent.name() + " " + event);
      }
    }
  }

  private void scheduleRead() {
    long timerId = ++timerCount;
    readTimerId = timerId;
    long delayMillis = NANOSECONDS.toMillis(audit.getNextReadNanos() - node.readNanos());
    node.schedule(
        Math.max(0, delayMillis),
        () -> {
          if (readTimerId == timerId && !isClosed) {
            readTimerId = 0;
            startRead();
          }
        });
  }

  private void startRead() {
    observer.recordState(store.peekState());
    // The store has no files, so each read counts as a scrub.
    ReadTime time = new ReadTime(node.readNanos(), OptionalLong.of(node.readNanos()));
    node.schedule(
        readDurationMillis,
        () -> {
          if (!isClosed) {
            indexChanges();
            node.writeFirstCheckpoints(shard);
            audit.acceptRead(new CompletedRead(time, node.readNanos(), 0));
            observer.observeIdleResult(shard);
            scheduleRead();
          }
        });
  }

  private void indexChanges() {
    int previousCount = changeCount;
    changeCount = store.indexChanges(shard.getSession(), changeCount);
    if (changeCount != previousCount) {
      shard.markChanged();
    }
    if (cluster.parameters.watermarkKind.isStored()) {
      shard.setWatermark(Watermark.of(store.getWatermark()));
    }
  }
}
