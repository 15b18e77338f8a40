package dev.catchup.simulation.node;

import static java.util.Objects.requireNonNull;

import dev.catchup.agent.copy.ReportCollection;
import dev.catchup.agent.copy.ScrubSchedule;
import dev.catchup.agent.copy.ShardOutcome;
import dev.catchup.agent.copy.audit.CopyShard;
import dev.catchup.agent.copy.audit.ShardGaps;
import dev.catchup.core.checkpoint.CheckpointInput;
import dev.catchup.core.checkpoint.CheckpointOutput;
import dev.catchup.core.copy.CopySession;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.SharedLimit;
import dev.catchup.core.gap.TableKeeper;
import dev.catchup.core.report.ProgressUpdate;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.report.ViewShardReport;
import dev.catchup.protocol.FindingCodec;
import dev.catchup.protocol.ProgressUpdateCodec;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.v1.CollectResponse;
import dev.catchup.protocol.v1.FindingOfferProto;
import dev.catchup.protocol.v1.ProgressUpdatesProto;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.spi.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A copy agent with one store, its checkpoint and its reports. */
public final class CopyAgentNode extends Node {
  /** The index as of {@code changeCount} changes of the store, and the gap table. */
  record Checkpoint(CheckpointBytes index, int changeCount, CheckpointBytes table) {}

  private static final long CHECKPOINT_INTERVAL_MILLIS = 5_000;

  /** The store is then read about ten times, three times and once in a second. */
  private static final List<Integer> READ_DURATIONS_MILLIS = List.of(1, 40, 130);

  private final Cluster cluster;
  private final Disk<Checkpoint> disk = new Disk<>();
  private final RoundObserver observer;
  private @Nullable SimulatedAudit audit;
  private List<String> recentLabels = List.of("none");
  private boolean hasLostTable;
  private boolean hasSavedResult;
  private long scanMillis;

  CopyAgentNode(int index, Cluster cluster, RandomGenerator random) {
    super("copy-" + index, cluster.scheduler, random);
    this.cluster = cluster;
    observer = new RoundObserver(this, cluster);
  }

  public Disk<?> getDisk() {
    return disk;
  }

  /** Lets no narrowing take place in the next rounds, as when floods have used up its budget. */
  public void limitNextRounds(int roundCount) {
    observer.limitNextRounds(roundCount);
  }

  /** Makes each later process take {@code millis} to read its store before the first round. */
  public void setScanDuration(long millis) {
    scanMillis = millis;
  }

  /** Returns the source agent that the next round goes to. Requires that the agent audits. */
  public String getSourceAgentName() {
    return requireNonNull(audit).getSourceAgentName();
  }

  /** Ends the process after a final checkpoint. */
  public void stop() {
    if (isResponsive()) {
      writeCheckpoint();
    }
    kill();
  }

  void loadConfiguration() {
    if (!cluster.getOwner().equals(this)) {
      Optional.ofNullable(audit).ifPresent(SimulatedAudit::close);
      audit = null;
    } else if (audit == null) {
      CopyShard shard = createShard();
      Checkpoint checkpoint = disk.getContent();
      if (checkpoint != null) {
        checkpoint.table().restoreState(shard.getGaps()::readTable);
        checkpoint.index().restoreState(input -> readIndex(input, shard.getSession()));
      }
      audit =
          new SimulatedAudit(
              cluster,
              this,
              shard,
              checkpoint == null ? -1 : checkpoint.changeCount(),
              READ_DURATIONS_MILLIS.get(random.nextInt(READ_DURATIONS_MILLIS.size())),
              observer);
      hasSavedResult = false;
      audit.start(scanMillis);
    }
  }

  /** Serves a monitor whose latest result is the one with {@code evidenceLabel}. */
  CollectResponse collectReports(
      OptionalLong cursor,
      @Nullable TableBackup backup,
      @Nullable FindingOfferProto offer,
      String evidenceLabel) {
    if (audit == null) {
      return new ReportCollection(cursor, readNanos()).createResponse();
    }
    hasLostTable &= !recentLabels.contains(evidenceLabel);
    if (backup != null) {
      try {
        audit.getShard().getGaps().restoreBackup(backup);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    if (offer != null) {
      audit
          .getShard()
          .getTable()
          .acceptOffer(
              FindingCodec.decodeOffer(offer),
              _ -> {
                throw new AssertionError("the hash_seed never changes, so no key is hashed again");
              });
    }
    CollectResponse.Builder response = createResponse(audit.getShard(), cursor).toBuilder();
    response.getReportsBuilderList().forEach(report -> report.setSourceAgent(observer.getLabel()));
    response.getRenewalsBuilderList().forEach(each -> each.setSourceAgent(observer.getLabel()));
    if (response.hasUpdates()) {
      ProgressUpdate update = ProgressUpdateCodec.decodeUpdates(response.getUpdates()).getFirst();
      ProgressUpdatesProto.Builder updates = response.getUpdatesBuilder();
      updates.setNames(updates.getNamesList().indexOf(update.sourceAgent()), observer.getLabel());
    }
    return response.build();
  }

  /** A process writes its first checkpoints at once: after its first read, and its first result. */
  void writeFirstCheckpoints(CopyShard shard) {
    if (!hasSavedResult) {
      hasSavedResult = createReport(shard).result() != null;
      writeCheckpoint();
    }
  }

  /** Ends a round, and returns whether all that held the table before it was lost or cut off. */
  boolean recordRound(String label) {
    boolean wasLost = hasLostTable;
    hasLostTable = false;
    recentLabels = List.of(recentLabels.getLast(), label);
    return wasLost;
  }

  ViewShardReport createReport(CopyShard shard) {
    return ReportCodec.decodeViewShardReport(
        createResponse(shard, OptionalLong.empty()).getReports(0));
  }

  private CollectResponse createResponse(CopyShard shard, OptionalLong cursor) {
    ReportCollection collection = new ReportCollection(cursor, readNanos());
    shard
        .getOutcome()
        .addReport(collection, null, new ScrubSchedule(Duration.ofSeconds(40), 1, readNanos()));
    return collection.createResponse();
  }

  @Override
  protected void initializeProcess() {
    audit = null;
    hasLostTable |= disk.drainReplacement();
    loadConfiguration();
    scheduleRepeatedly(CHECKPOINT_INTERVAL_MILLIS, this::writeCheckpoint);
  }

  @Override
  protected void finishEvent() {
    if (audit != null) {
      cluster.getObserver().observeTable(TableContent.readTable(audit.getShard().getTable()));
    }
  }

  private CopyShard createShard() {
    GapLimits limits =
        cluster.parameters.hasLowGapLimit
            ? new GapLimits(
                new SharedLimit(Parameters.LOW_GAP_LIMIT - 2, 2),
                new SharedLimit(1, 1),
                new SharedLimit(2, 1))
            : GapLimits.createForMemory(1 << 24);
    int storeId = cluster.copyAgents.indexOf(this);
    TableKeeper keeper =
        new TableKeeper(new TableKeeper.Binding(storeId, storeId, 1, 1), limits, this::generateId);
    ShardId id = Cluster.VIEW_SHARD.shard();
    ShardOutcome outcome = new ShardOutcome(Cluster.VIEW_SHARD.view(), id, () -> {}, _ -> {}, this);
    return new CopyShard(id, new ShardGaps(keeper, outcome, this), false, this);
  }

  private static void writeIndex(CheckpointOutput output, CopySession session) throws IOException {
    session.writeCheckpoint(output);
    output.writeBoolean(session.getCells().isEmpty());
    if (!session.getCells().isEmpty()) {
      session.getCells().writeCheckpoint(output);
    }
  }

  private static void readIndex(CheckpointInput input, CopySession session) throws IOException {
    session.readCheckpoint(input);
    if (!input.readBoolean()) {
      session.getCells().readCheckpoint(input);
    }
  }

  private void writeCheckpoint() {
    if (audit != null && audit.getChangeCount() >= 0) {
      CopySession session = audit.getShard().getSession();
      disk.setContent(
          new Checkpoint(
              new CheckpointBytes(output -> writeIndex(output, session)),
              audit.getChangeCount(),
              new CheckpointBytes(audit.getShard().getGaps()::writeTable)));
    }
  }
}
