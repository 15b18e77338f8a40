package dev.catchup.simulation.node;

import dev.catchup.agent.copy.AuditedShard;
import dev.catchup.agent.copy.CopyAccess;
import dev.catchup.agent.copy.ReadTime;
import dev.catchup.agent.copy.ScrubSchedule;
import dev.catchup.agent.copy.ShardOutcome;
import dev.catchup.core.copy.CopyIndex;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.CopyMessage;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.verdict.Round;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.v1.CopyMessageProto;
import dev.catchup.protocol.v1.KnownGapsProto;
import dev.catchup.protocol.v1.ViewShardReportProto;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.store.CopyStore;
import dev.catchup.simulation.store.Keys;
import dev.catchup.simulation.store.Row;
import dev.catchup.simulation.store.StoreRead;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Drives an {@link AuditedShard} as the copy agent's store, round and report threads do. */
public final class CopyAgentNode extends Node {
  /** The index as of {@code changeCount} changes of the store, and the observations. */
  record Checkpoint(CheckpointBytes index, int changeCount, CopyAccess.Observations observations) {}

  private static final class Audit {
    final AuditedShard shard;
    final CopyStore store;
    final ScrubSchedule scrubSchedule;

    /** The changes of the store that the index reflects; -1 before the first scan. */
    int changeCount = -1;

    Audit(AuditedShard shard, CopyStore store, ScrubSchedule scrubSchedule) {
      this.shard = shard;
      this.store = store;
      this.scrubSchedule = scrubSchedule;
    }
  }

  private record OpenRound(
      AuditedShard shard, SourceAgentNode sourceAgent, StoreRead read, ReadTime readTime) {}

  private static final long CALL_TIMEOUT_MILLIS = 4_000;
  private static final long NARROWING_CALL_TIMEOUT_MILLIS = 15_000;
  private static final long CHECKPOINT_INTERVAL_MILLIS = 5_000;
  private static final int GUARANTEED_STEP_COUNT = 8;
  private static final int RECORD_BUDGET = 256;

  private final Cluster cluster;
  private final Disk<Checkpoint> disk = new Disk<>();
  private @Nullable Audit audit;
  private long resultCount;
  private long limitedThroughResult;

  CopyAgentNode(int index, Cluster cluster, RandomGenerator random) {
    super("copy-" + index, cluster.scheduler, random);
    this.cluster = cluster;
  }

  public Disk<?> getDisk() {
    return disk;
  }

  /** Lets no narrowing take place in the next rounds, as when floods have used up its budget. */
  public void limitNextRounds(int roundCount) {
    limitedThroughResult = resultCount + roundCount;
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
      audit = null;
    } else if (audit == null) {
      AuditedShard shard =
          new AuditedShard(0, new ShardOutcome(Cluster.VIEW_SHARD.view(), 0, this), false, this);
      shard.setSourceAgents(
          cluster.sourceAgents.stream().map(SourceAgentNode::createConfig).toList());
      audit =
          new Audit(
              shard,
              cluster.getApplier().getStore(),
              new ScrubSchedule(Duration.ofSeconds(40), 1, readNanos()));
      Checkpoint checkpoint = disk.getContent();
      if (checkpoint != null) {
        CopyAccess.restoreObservations(shard, checkpoint.observations());
        checkpoint.index().restoreState(input -> CopyAccess.readCheckpoint(shard, input));
        audit.changeCount = checkpoint.changeCount();
      }
    }
  }

  List<ViewShardReportProto> collectReports(@Nullable KnownGapsProto knownGaps) {
    if (audit == null) {
      return List.of();
    }
    ShardOutcome outcome = audit.shard.getOutcome();
    if (knownGaps != null) {
      outcome.acceptKnownGaps(ReportCodec.decodeKnownGaps(knownGaps));
    }
    return List.of(
        ReportCodec.encodeViewShardReport(outcome.createReport(null, audit.scrubSchedule)));
  }

  @Override
  protected void initializeProcess() {
    audit = null;
    loadConfiguration();
    scheduleRepeatedly(
        Parameters.ROUND_INTERVAL_MILLIS,
        () -> Optional.ofNullable(audit).ifPresent(this::auditStore));
    scheduleRepeatedly(CHECKPOINT_INTERVAL_MILLIS, this::writeCheckpoint);
  }

  private void writeCheckpoint() {
    if (audit != null && audit.changeCount >= 0) {
      AuditedShard shard = audit.shard;
      disk.setContent(
          new Checkpoint(
              new CheckpointBytes(output -> CopyAccess.writeCheckpoint(shard, output)),
              audit.changeCount,
              CopyAccess.saveObservations(shard)));
    }
  }

  private void auditStore(Audit current) {
    StoreRead read = current.store.readState();
    AuditedShard shard = current.shard;
    List<CopyStore.Change> changes = current.store.listChanges();
    if (current.changeCount < 0) {
      for (int key = 0; key < read.rows().size(); key++) {
        indexRow(shard.getIndex(), Keys.getId(key), read.rows().get(key));
      }
    } else {
      for (CopyStore.Change change : changes.subList(current.changeCount, changes.size())) {
        indexRow(shard.getIndex(), Keys.getId(change.key()), change.row());
      }
    }
    current.changeCount = changes.size();
    if (cluster.parameters.watermarkKind.isStored()) {
      shard.setWatermark(read.watermark());
    }
    ReadTime readTime = new ReadTime(readNanos(), OptionalLong.of(readNanos()));
    shard
        .openRound()
        .ifPresent(
            round -> {
              SourceAgentNode sourceAgent =
                  cluster.sourceAgents.stream()
                      .filter(agent -> agent.getName().equals(round.sourceAgent().name()))
                      .findFirst()
                      .orElseThrow();
              sendMessage(new OpenRound(shard, sourceAgent, read, readTime), round.snapshot(), 0);
            });
  }

  private void indexRow(CopyIndex index, KeyId key, Row row) {
    long position = cluster.parameters.hasPositions ? row.position() : Positions.NONE;
    index.deleteRecord(key);
    row.values().forEach(value -> index.addRow(key, position, value));
  }

  private void sendMessage(OpenRound round, CopyMessage message, int stepCount) {
    scheduler.trace(() -> getName() + " " + message);
    CopyMessageProto request = AuditCodec.encodeCopyMessage(0, message);
    long ageMillis = scheduler.getMillis() - round.read().millis();
    cluster.network.<SourceAgentNode.Reply>call(
        this,
        round.sourceAgent(),
        stepCount == 0 ? CALL_TIMEOUT_MILLIS : NARROWING_CALL_TIMEOUT_MILLIS,
        respond -> round.sourceAgent().acceptMessage(getName(), request, ageMillis, respond),
        response ->
            response.ifPresentOrElse(
                reply -> acceptReply(round, reply, stepCount + 1),
                () ->
                    round
                        .shard()
                        .failRound(new Problem(Reason.SOURCE_AGENT_UNREACHABLE, "no response"))));
  }

  private void acceptReply(OpenRound round, SourceAgentNode.Reply reply, int stepCount) {
    AuditedShard shard = round.shard();
    switch (AuditCodec.decodeSourceMessage(reply.message())) {
      case SourceMessage.Query query ->
          shard
              .answerQuery(
                  query,
                  stepCount < GUARANTEED_STEP_COUNT && resultCount >= limitedThroughResult
                      ? RECORD_BUDGET
                      : 0)
              .ifPresent(answer -> sendMessage(round, answer, stepCount));
      case SourceMessage.Judgement judgement -> {
        String label = getName() + "#" + ++resultCount;
        scheduler.trace(() -> "result " + label + " readMillis=" + round.read().millis());
        AuditResult result = judgement.result();
        RoundOutcome outcome =
            new RoundOutcome(
                label,
                round.read(),
                result.historyId(),
                result.head(),
                result.watermark(),
                reply.confirmedGaps());
        cluster.committedLog.recordRound(
            new Round(result.trackerId(), result.roundNumber()), outcome);
        cluster.getObserver().observeRound(outcome);
        shard.finishRound(judgement, round.readTime(), label);
      }
      case SourceMessage.Restart _ -> shard.abandonRound();
      case SourceMessage.Refusal refusal -> shard.failRound(refusal.problem());
    }
  }
}
