package dev.catchup.simulation.node;

import dev.catchup.agent.source.FollowedShard;
import dev.catchup.config.Address;
import dev.catchup.config.AgentConfig;
import dev.catchup.core.audit.ViewPolicy;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.SharedLimit;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.CopyMessage;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.v1.CopyMessageProto;
import dev.catchup.protocol.v1.SourceMessageProto;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.store.Keys;
import dev.catchup.simulation.store.LogEntry;
import dev.catchup.simulation.store.SourceLog;
import dev.catchup.spi.Positions;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Drives a {@link FollowedShard} as the source agent's follower, trim and request threads do. */
public final class SourceAgentNode extends Node {
  private record Fetch(
      SourceLog log, long head, List<LogEntry> entries, boolean hasCompactedEntries) {}

  private static final long READ_TIMEOUT_MILLIS = 1_000;
  private static final long TRIM_INTERVAL_MILLIS = 2_000;
  private static final long SYNCHRONIZATION_TIMEOUT_MILLIS = 3_000;
  private static final long CHUNK_BYTE_COUNT = ChangeHistory.computeChunkByteCount(1, 16);

  private final Cluster cluster;
  private final ViewPolicy policy;

  /** The requests that wait for a head; each returns whether it has now been answered. */
  private final List<BooleanSupplier> waitingRequests = new ArrayList<>();

  private FollowedShard shard;
  private @Nullable SourceShard state;
  private long position;
  private boolean isReading;

  SourceAgentNode(int index, Cluster cluster, RandomGenerator random) {
    super("source-" + index, cluster.scheduler, random);
    this.cluster = cluster;
    policy = new ViewPolicy(0, cluster.parameters.isWatermarkContiguous(), Parameters.GAP_TIMEOUT);
    shard = new FollowedShard(createLimits(), this);
  }

  public long getHistoryFloor() {
    return state == null ? Positions.BEFORE_FIRST : state.getHistoryFloor();
  }

  AgentConfig createConfig() {
    Address address = new Address(getName(), 1);
    return new AgentConfig(getName(), address, address, Path.of(getName()), true, 1, List.of());
  }

  void acceptMessage(
      String agentName,
      CopyMessageProto message,
      long snapshotAgeMillis,
      Consumer<SourceMessageProto> respond) {
    FollowedShard.SessionKey key =
        new FollowedShard.SessionKey(Cluster.VIEW_SHARD.view(), agentName);
    long arrivalNanos = readNanos();
    long snapshotNanos = arrivalNanos - TimeUnit.MILLISECONDS.toNanos(snapshotAgeMillis);
    CopyMessage decoded = AuditCodec.decodeCopyMessage(message);
    BooleanSupplier request =
        () -> {
          SourceMessage reply =
              switch (decoded) {
                case CopyMessage.Snapshot snapshot ->
                    shard.tryAcceptSnapshot(key, policy, snapshot, snapshotNanos, arrivalNanos);
                case CopyMessage.Answer answer -> shard.acceptAnswer(key, answer);
              };
          if (reply != null) {
            scheduler.trace(() -> getName() + " sequence=" + decoded.sequence() + " " + reply);
            respond.accept(AuditCodec.encodeSourceMessage(reply));
          }
          return reply != null;
        };
    if (!request.getAsBoolean()) {
      waitingRequests.add(request);
      schedule(SYNCHRONIZATION_TIMEOUT_MILLIS, this::retryRequests);
    }
  }

  @Override
  protected void initializeProcess() {
    shard = new FollowedShard(createLimits(), this);
    state = null;
    isReading = false;
    waitingRequests.clear();
    Optional.ofNullable(cluster.parameters.compactionAge()).ifPresent(shard::setCompactionAge);
    scheduleRepeatedly(Parameters.ROUND_INTERVAL_MILLIS / 2, this::readSource);
    if (cluster.parameters.hasShortHistory()) {
      scheduleRepeatedly(
          TRIM_INTERVAL_MILLIS,
          () -> shard.trimHistory(readNanos() - TimeUnit.SECONDS.toNanos(10), true));
    }
  }

  private void readSource() {
    if (isReading) {
      return;
    }
    isReading = true;
    long requestedNanos = readNanos();
    String historyId = state == null ? "" : state.getHistoryId();
    long lastPosition = position;
    cluster.network.<Fetch>call(
        this,
        cluster.source,
        READ_TIMEOUT_MILLIS,
        respond -> respond.accept(fetchEntries(historyId, lastPosition)),
        response -> {
          isReading = false;
          response.ifPresentOrElse(
              fetch -> ingestEntries(fetch, requestedNanos),
              () -> shard.markUnavailable(new Problem(Reason.SOURCE_UNREACHABLE, "no response")));
          retryRequests();
        });
  }

  /** Runs on the source. */
  private Fetch fetchEntries(String historyId, long lastPosition) {
    SourceLog log = cluster.source.getLog();
    List<LogEntry> entries =
        new ArrayList<>(
            log.listEntriesAbove(
                log.getHistoryId().equals(historyId) ? lastPosition : Positions.BEFORE_FIRST));
    boolean hasCompactedEntries =
        entries.removeIf(entry -> log.isCompacted(entry, scheduler.getMillis()));
    return new Fetch(log, log.getHead(), entries, hasCompactedEntries);
  }

  private void ingestEntries(Fetch fetch, long requestedNanos) {
    if (state == null || !state.getHistoryId().equals(fetch.log().getHistoryId())) {
      state =
          new SourceShard(
              fetch.log().getHistoryId(),
              0,
              1,
              new ChunkPool(this::allocateExtent, CHUNK_BYTE_COUNT));
      shard.beginHistory(state);
    }
    for (LogEntry entry : fetch.entries()) {
      long fingerprint =
          entry.row().isAbsent()
              ? Fingerprints.ABSENT
              : Fingerprints.computeRowTerm(entry.row().value());
      shard.appendEntry(
          entry.position(),
          Keys.getId(entry.key()),
          Keys.encodeKey(entry.key()),
          entry.isDelete() ? null : new long[] {fingerprint},
          entry.wallMillis());
    }
    if (fetch.hasCompactedEntries()) {
      shard.markCompacted(fetch.head());
    }
    position = fetch.head();
    shard.markSynchronized(position, requestedNanos, "");
  }

  private void retryRequests() {
    waitingRequests.removeIf(BooleanSupplier::getAsBoolean);
  }

  /** Without extents, a history holds at most two chunks. */
  private Optional<MemorySegment> allocateExtent() {
    return cluster.parameters.hasShortHistory()
        ? Optional.empty()
        : Optional.of(MemorySegment.ofArray(new long[(int) CHUNK_BYTE_COUNT]));
  }

  private GapLimits createLimits() {
    return cluster.parameters.hasLowGapLimits()
        ? new GapLimits(new SharedLimit(4, 2), new SharedLimit(1, 1))
        : GapLimits.createForMemory(1 << 20);
  }
}
