package dev.catchup.simulation.node;

import dev.catchup.agent.source.AuditStream;
import dev.catchup.agent.source.RoundRouter;
import dev.catchup.agent.source.SavedShard;
import dev.catchup.agent.source.ShardContext;
import dev.catchup.agent.source.ShardHandle;
import dev.catchup.agent.source.SharedShard;
import dev.catchup.agent.source.SpareCapacity;
import dev.catchup.agent.source.StallMeter;
import dev.catchup.config.Address;
import dev.catchup.config.AgentConfig;
import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.v1.RoundReply;
import dev.catchup.protocol.v1.SourceFrame;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Parameters.SourceKind;
import dev.catchup.simulation.node.SourceFetch.Cursor;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.ResumePoint;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Runs the source agent's state machines on one loop, and models the threads around it. */
public sealed class SourceAgentNode extends Node permits JoinSourceAgentNode {
  /** The saved shard, with what a reader needs to continue, and what the shard was never told. */
  record Checkpoint(CheckpointBytes bytes, Cursor cursor, HistoryBounds bounds) {
    @Override
    public String toString() {
      return cursor + " " + bounds;
    }
  }

  /** What one process holds in memory. */
  private final class ProcessState {
    final SimulatedLoop loop = new SimulatedLoop(SourceAgentNode.this);
    final ShardHandle shard =
        new ShardHandle(
            ShardId.of(0),
            loop,
            new ShardContext(
                AuditSession.createKeyLimit(1 << 24),
                SourceAgentNode.this,
                task -> schedule(0, task),
                STEP_KEY_COUNT));
    final SourceReaderModel reader = new SourceReaderModel(SourceAgentNode.this, cluster, shard);
    final SourceCheckpointer checkpointer =
        new SourceCheckpointer(SourceAgentNode.this, shard, disk, random);
    final SharedShard sharedShard =
        new SharedShard(
            shard,
            () -> new SharedShard.Storage(SourceShard.createProjectionIds(1), createPool()),
            () -> false,
            (_, _) -> true);
    final PeerLink peerLink = new PeerLink(SourceAgentNode.this, cluster, sharedShard);
    final StallMeter stallMeter = new StallMeter(loop, SourceAgentNode.this);
    final SpareCapacity spareCapacity =
        new SpareCapacity(
            stallMeter::isStarved,
            () -> isPreferred() ? Stream.of(getAuditedShard()) : Stream.empty(),
            _ -> "",
            SourceAgentNode.this);
  }

  private static final long TRIM_INTERVAL_MILLIS = 2_000;

  /** Small, so that entries and other rounds come between the steps of a round. */
  private static final int STEP_KEY_COUNT = 32;

  private static final long CHUNK_BYTE_COUNT =
      ChangeHistory.computeChunkByteCount(1, Parameters.SHORT_HISTORY_ENTRY_COUNT);

  private final Cluster cluster;
  private final Disk<Checkpoint> disk = new Disk<>();
  private ProcessState process;
  private long readDelayMillis;

  /** The position through which the durable slot has released its entries. */
  private long slotPosition = Positions.MAX;

  SourceAgentNode(int index, Cluster cluster, RandomGenerator random) {
    super("source-" + index, cluster.scheduler, random);
    this.cluster = cluster;
    process = new ProcessState();
  }

  public HistoryBounds getBounds() {
    return process.reader.getBounds();
  }

  public Disk<?> getDisk() {
    return disk;
  }

  /** Makes each read of the source take this much longer, as if a backlog preceded its head. */
  public void setReadDelay(long millis) {
    readDelayMillis = millis;
  }

  public boolean isSlow() {
    return readDelayMillis > 0;
  }

  /** Runs {@code action} once the reader has worked through what a read has returned. */
  void finishRead(Runnable action) {
    if (readDelayMillis == 0) {
      action.run();
    } else {
      schedule(readDelayMillis, action);
    }
  }

  StallMeter getStallMeter() {
    return process.stallMeter;
  }

  SpareCapacity getSpareCapacity() {
    return process.spareCapacity;
  }

  private boolean isPreferred() {
    return equals(cluster.sourceAgents.getFirst());
  }

  /** Ends the process after a final checkpoint. */
  public void stop() {
    if (isResponsive()) {
      createCheckpoint().ifPresent(disk::setContent);
    }
    kill();
  }

  Address getAddress() {
    return new Address(getName(), 1);
  }

  AgentConfig createConfig() {
    return new AgentConfig(
        getName(), getAddress(), getAddress(), Path.of(getName()), true, 1, List.of());
  }

  SourceAgentNode getPeer() {
    return cluster.sourceAgents.get(1 - cluster.sourceAgents.indexOf(this));
  }

  ShardHandle getAuditedShard() {
    return process.shard;
  }

  /** Discards what the previous process held in memory, and returns the loop of the new one. */
  final SimulatedLoop replaceProcess() {
    process = new ProcessState();
    process.stallMeter.start();
    return process.loop;
  }

  PeerLink getPeerLink() {
    return process.peerLink;
  }

  boolean isReadingSource() {
    return process.reader.isConnected();
  }

  Cursor getCursor() {
    return process.reader.getCursor();
  }

  Optional<Checkpoint> createCheckpoint() {
    return process.checkpointer.createCheckpoint();
  }

  void releaseEntriesThrough(long position) {
    slotPosition = position;
  }

  /** Adopts a peer's longer history once this agent's reader has come as far as the peer's. */
  void extendHistory(PeerLink.Transfer transfer) {
    schedule(
        Parameters.ROUND_INTERVAL_MILLIS,
        () -> {
          ResumePoint point = process.shard.getSummary().checkpointPoint();
          if (point != null
              && point.position() >= transfer.checkpoint().cursor().position()
              && transfer.state().extendHistory()) {
            scheduler.trace(() -> getName() + " extends by " + transfer.checkpoint());
            process.reader.setBounds(transfer.checkpoint().bounds());
          }
        });
  }

  /** Opens a stream of the present process; {@code output} gets the bounds as of each frame. */
  AuditStream openStream(BiConsumer<SourceFrame, HistoryBounds> output) {
    RoundRouter.Target target =
        new RoundRouter.Target(getAuditedShard(), new SimulatedChecks(this, cluster));
    return new AuditStream(
        (_, _, _) -> target,
        this,
        process.loop,
        frame -> {
          frame.getRepliesList().forEach(this::checkReply);
          output.accept(frame, getBounds());
        });
  }

  private void checkReply(RoundReply reply) {
    if (!reply.hasMessage()) {
      scheduler.trace(() -> getName() + " isCurrent=" + reply.getIsCurrent());
      return;
    }
    SourceMessage message = AuditCodec.decodeSourceMessage(reply.getMessage());
    scheduler.trace(() -> getName() + " id=" + reply.getId() + " " + message);
    if (message instanceof SourceMessage.Refusal(Problem problem)
        && problem.reason() == Reason.INTERNAL_ERROR) {
      // The loop survives an exception, so it is thrown outside of it.
      schedule(
          0,
          () -> {
            throw new IllegalStateException(problem.detail());
          });
    }
  }

  ChunkPool createPool() {
    return new ChunkPool(this::allocateExtent, CHUNK_BYTE_COUNT);
  }

  @Override
  protected void initializeProcess() {
    cluster.getObserver().observeSourceAgentStart();
    replaceProcess();
    Optional.ofNullable(disk.getContent()).ifPresent(this::restoreCheckpoint);
    if (cluster.parameters.sourceKind.allowsCompaction()) {
      process.shard.run(shard -> shard.setCompactionAge(Parameters.COMPACTION_AGE));
    }
    scheduleRepeatedly(Parameters.ROUND_INTERVAL_MILLIS / 2, process.reader::readSource);
    process.checkpointer.start();
    process.peerLink.start();
    schedule(
        Parameters.HISTORY_RETENTION.toMillis(),
        () -> scheduleRepeatedly(TRIM_INTERVAL_MILLIS, this::trimHistory));
  }

  private void trimHistory() {
    process.shard.run(
        shard -> {
          shard.getRequiredPositions().setExpectedViews(Set.of(Cluster.VIEW_SHARD.view()));
          shard.trimHistory(readNanos() - Parameters.HISTORY_RETENTION.toNanos(), true);
        });
  }

  private void restoreCheckpoint(Checkpoint checkpoint) {
    checkpoint
        .bytes()
        .restoreState(
            input ->
                SavedShard.restoreShard(
                    input,
                    process.shard,
                    SourceShard.createProjectionIds(1),
                    createPool(),
                    point -> point));
    boolean hasSlot =
        cluster.parameters.sourceKind == SourceKind.TABLE_WITH_DURABLE_SLOTS
            && slotPosition <= checkpoint.cursor().position();
    process.reader.resumeFrom(
        checkpoint, hasSlot ? SourceFetch.getSlotId(cluster) : Cursor.NO_SLOT);
  }

  /** Without extents, a history holds at most two chunks. */
  private Optional<MemorySegment> allocateExtent() {
    return cluster.parameters.hasShortHistory
        ? Optional.empty()
        : Optional.of(Arena.ofAuto().allocate(CHUNK_BYTE_COUNT * Long.BYTES, Long.BYTES));
  }
}
