package dev.catchup.simulation.node;

import dev.catchup.agent.source.FollowedShard;
import dev.catchup.agent.source.SourceAccess;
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
import dev.catchup.simulation.engine.Parameters.SourceKind;
import dev.catchup.simulation.engine.Parameters.WatermarkKind;
import dev.catchup.simulation.node.RoundOutcome.ConfirmedGap;
import dev.catchup.simulation.node.SourceFetch.Cursor;
import dev.catchup.simulation.store.Keys;
import dev.catchup.simulation.store.LogEntry;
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
  /** The saved shard, with what the reader needs to continue. */
  record Checkpoint(CheckpointBytes bytes, Cursor cursor, HistoryBounds bounds) {}

  /** A reply, and for a judgement the keys that an export would then list. */
  record Reply(SourceMessageProto message, List<ConfirmedGap> confirmedGaps) {}

  private static final long CHECKPOINT_INTERVAL_MILLIS = 15_000;
  private static final long READ_TIMEOUT_MILLIS = 1_000;
  private static final long TRIM_INTERVAL_MILLIS = 2_000;
  private static final long SYNCHRONIZATION_TIMEOUT_MILLIS = 3_000;
  private static final long CHUNK_BYTE_COUNT =
      ChangeHistory.computeChunkByteCount(1, Parameters.SHORT_HISTORY_ENTRY_COUNT);

  private final Cluster cluster;
  private final ViewPolicy policy;

  /** The requests that wait for a head; each returns whether it has now been answered. */
  private final List<BooleanSupplier> waitingRequests = new ArrayList<>();

  private FollowedShard shard;
  private final Disk<Checkpoint> disk = new Disk<>();
  private Cursor cursor = Cursor.NONE;
  private HistoryBounds bounds = HistoryBounds.createComplete("");
  private boolean isReading;

  /** The position through which the durable slot has released its entries. */
  private long slotPosition = Positions.MAX;

  SourceAgentNode(int index, Cluster cluster, RandomGenerator random) {
    super("source-" + index, cluster.scheduler, random);
    this.cluster = cluster;
    boolean isContiguous = cluster.parameters.watermarkKind == WatermarkKind.CONTIGUOUS;
    policy = new ViewPolicy(0, isContiguous, Parameters.GAP_TIMEOUT);
    shard = new FollowedShard(createLimits(), this);
  }

  public HistoryBounds getBounds() {
    return bounds;
  }

  public Disk<?> getDisk() {
    return disk;
  }

  /** Ends the process after a final checkpoint. */
  public void stop() {
    if (isResponsive()) {
      writeCheckpoint();
    }
    kill();
  }

  AgentConfig createConfig() {
    Address address = new Address(getName(), 1);
    return new AgentConfig(getName(), address, address, Path.of(getName()), true, 1, List.of());
  }

  void acceptMessage(
      String agentName, CopyMessageProto message, long snapshotAgeMillis, Consumer<Reply> respond) {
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
            List<ConfirmedGap> gaps =
                SourceAccess.listConfirmedKeys(shard, key).stream()
                    .map(
                        gap ->
                            new ConfirmedGap(
                                Keys.findKey(gap.evidence().key()),
                                gap.groupId(),
                                gap.evidence().position()))
                    .toList();
            respond.accept(new Reply(AuditCodec.encodeSourceMessage(reply), gaps));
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
    cursor = Cursor.NONE;
    bounds = HistoryBounds.createComplete("");
    isReading = false;
    waitingRequests.clear();
    Optional.ofNullable(disk.getContent()).ifPresent(this::restoreCheckpoint);
    if (cluster.parameters.sourceKind.allowsCompaction()) {
      shard.setCompactionAge(Parameters.COMPACTION_AGE);
    }
    scheduleRepeatedly(Parameters.ROUND_INTERVAL_MILLIS / 2, this::readSource);
    scheduleRepeatedly(CHECKPOINT_INTERVAL_MILLIS, this::writeCheckpoint);
    long retentionMillis = Parameters.HISTORY_RETENTION.toMillis();
    schedule(
        retentionMillis,
        () ->
            scheduleRepeatedly(
                TRIM_INTERVAL_MILLIS,
                () ->
                    shard.trimHistory(
                        readNanos() - TimeUnit.MILLISECONDS.toNanos(retentionMillis), true)));
  }

  private void writeCheckpoint() {
    if (SourceAccess.canWriteCheckpoint(shard)) {
      CheckpointBytes bytes =
          new CheckpointBytes(output -> SourceAccess.writeCheckpoint(shard, output));
      disk.setContent(new Checkpoint(bytes, cursor, bounds));
      slotPosition = cursor.position();
    }
  }

  private void restoreCheckpoint(Checkpoint checkpoint) {
    checkpoint
        .bytes()
        .restoreState(input -> SourceAccess.readCheckpoint(shard, input, createPool()));
    cursor = checkpoint.cursor().withSlotId(Cursor.NO_SLOT);
    bounds = checkpoint.bounds();
  }

  private void readSource() {
    if (isReading) {
      return;
    }
    isReading = true;
    long requestedNanos = readNanos();
    Cursor from = cursor;
    cluster.network.<SourceFetch>call(
        this,
        cluster.source,
        READ_TIMEOUT_MILLIS,
        respond -> respond.accept(SourceFetch.fetchEntries(cluster, from)),
        response -> {
          isReading = false;
          response.ifPresentOrElse(
              fetch -> ingestEntries(fetch, requestedNanos),
              () -> shard.markUnavailable(new Problem(Reason.SOURCE_UNREACHABLE, "no response")));
          retryRequests();
        });
  }

  private void ingestEntries(SourceFetch fetch, long requestedNanos) {
    updateBounds(fetch);
    HistoryBounds start = fetch.start();
    long head = fetch.cursor().position();
    boolean isSnapshot = start != null && cluster.parameters.sourceKind.isTable();
    if (start != null) {
      scheduler.trace(() -> getName() + " begins " + start + ", and could know " + bounds);
      SourceShard state =
          new SourceShard(start.historyId(), start.trimmedThrough() + 1, 1, createPool());
      if (isSnapshot) {
        SourceAccess.beginSnapshot(shard, state, head);
      } else {
        shard.beginHistory(state);
      }
    }
    for (LogEntry entry : fetch.entries()) {
      shard.appendEntry(
          isSnapshot ? head : entry.position(),
          Keys.getId(entry.key()),
          Keys.encodeKey(entry.key()),
          computeFingerprints(entry),
          isSnapshot ? cluster.source.readWallMillis() : entry.wallMillis());
      if (isSnapshot
          && cursor.historyId().equals(fetch.cursor().historyId())
          && entry.position() <= cursor.position()) {
        SourceAccess.restorePosition(shard, Keys.getId(entry.key()));
      }
    }
    if (fetch.compactedThrough() != Positions.NONE) {
      shard.markCompacted(fetch.compactedThrough());
    }
    cursor = fetch.cursor();
    shard.markSynchronized(head, requestedNanos, "");
  }

  /** Where a durable slot or the peer would have avoided a hole, the hole excuses nothing. */
  private void updateBounds(SourceFetch fetch) {
    HistoryBounds start = fetch.start();
    Cursor withSlot = cursor.withSlotId(SourceFetch.getSlotId(cluster));
    if ((start == null && fetch.compactedThrough() == Positions.NONE)
        || (cluster.parameters.sourceKind == SourceKind.TABLE_WITH_DURABLE_SLOTS
            && slotPosition <= cursor.position()
            && SourceFetch.canContinue(cluster, withSlot))) {
      return;
    }
    SourceAgentNode peer = cluster.sourceAgents.get(1 - cluster.sourceAgents.indexOf(this));
    if (cluster.network.isConnected(this, peer)
        && cluster.network.isConnected(peer, cluster.source)
        && SourceFetch.canContinue(cluster, peer.cursor)
        && SourceFetch.fetchEntries(cluster, peer.cursor).compactedThrough() == Positions.NONE) {
      bounds = peer.bounds;
    } else {
      bounds = (start == null ? bounds : start).withCompactedThrough(fetch.compactedThrough());
      cluster.getObserver().observeSnapshot(bounds.snapshotPosition());
    }
    slotPosition = fetch.cursor().position();
  }

  private static long @Nullable [] computeFingerprints(LogEntry entry) {
    return switch (entry.operation()) {
      case DELETE -> null;
      case UNDECODABLE_WRITE -> new long[] {Fingerprints.UNDECODABLE};
      case WRITE, FILTERED_WRITE ->
          new long[] {entry.row().values().stream().mapToLong(Fingerprints::computeRowTerm).sum()};
    };
  }

  private ChunkPool createPool() {
    return new ChunkPool(this::allocateExtent, CHUNK_BYTE_COUNT);
  }

  private void retryRequests() {
    waitingRequests.removeIf(BooleanSupplier::getAsBoolean);
  }

  /** Without extents, a history holds at most two chunks. */
  private Optional<MemorySegment> allocateExtent() {
    return cluster.parameters.hasShortHistory
        ? Optional.empty()
        : Optional.of(MemorySegment.ofArray(new long[(int) CHUNK_BYTE_COUNT]));
  }

  private GapLimits createLimits() {
    return cluster.parameters.hasLowGapLimit
        ? new GapLimits(new SharedLimit(4, 2), new SharedLimit(1, 1))
        : GapLimits.createForMemory(1 << 20);
  }
}
