package dev.catchup.simulation.node;

import dev.catchup.agent.copy.AuditedShard;
import dev.catchup.agent.copy.ReadTime;
import dev.catchup.agent.copy.ScrubSchedule;
import dev.catchup.agent.copy.ShardOutcome;
import dev.catchup.core.copy.CopyIndex;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.CopyMessage;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.protocol.AuditCodec;
import dev.catchup.protocol.ReportCodec;
import dev.catchup.protocol.v1.CopyMessageProto;
import dev.catchup.protocol.v1.KnownGapsProto;
import dev.catchup.protocol.v1.SourceMessageProto;
import dev.catchup.protocol.v1.ViewShardReportProto;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.store.CopyStore;
import dev.catchup.simulation.store.Keys;
import dev.catchup.simulation.store.Row;
import dev.catchup.simulation.store.StoreRead;
import dev.catchup.spi.KeyId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Drives an {@link AuditedShard} as the copy agent's store, round and report threads do. */
public final class CopyAgentNode extends Node {
  private record Audit(
      AuditedShard shard, CopyStore store, List<Row> indexedRows, ScrubSchedule scrubSchedule) {}

  private record OpenRound(
      AuditedShard shard, SourceAgentNode sourceAgent, StoreRead read, ReadTime readTime) {}

  private static final long CALL_TIMEOUT_MILLIS = 4_000;
  private static final long NARROWING_CALL_TIMEOUT_MILLIS = 15_000;
  private static final int GUARANTEED_STEP_COUNT = 8;
  private static final int RECORD_BUDGET = 256;

  private final Cluster cluster;
  private @Nullable Audit audit;
  private long resultCount;

  CopyAgentNode(int index, Cluster cluster, RandomGenerator random) {
    super("copy-" + index, cluster.scheduler, random);
    this.cluster = cluster;
  }

  void loadConfiguration() {
    if (!cluster.getOwner().equals(this)) {
      audit = null;
    } else if (audit == null) {
      AuditedShard shard =
          new AuditedShard(0, new ShardOutcome(Cluster.VIEW_SHARD.view(), 0, this), false, this);
      shard.setSourceAgents(
          cluster.sourceAgents.stream().map(SourceAgentNode::createConfig).toList());
      List<Row> indexedRows =
          new ArrayList<>(Collections.nCopies(cluster.parameters.keyCount(), Row.ABSENT));
      audit =
          new Audit(
              shard,
              cluster.getApplier().getStore(),
              indexedRows,
              new ScrubSchedule(Duration.ofSeconds(40), 1, readNanos()));
    }
  }

  List<ViewShardReportProto> collectReports(@Nullable KnownGapsProto knownGaps) {
    if (audit == null) {
      return List.of();
    }
    ShardOutcome outcome = audit.shard().getOutcome();
    if (knownGaps != null) {
      outcome.acceptKnownGaps(ReportCodec.decodeKnownGaps(knownGaps));
    }
    return List.of(
        ReportCodec.encodeViewShardReport(outcome.createReport(null, audit.scrubSchedule())));
  }

  @Override
  protected void initializeProcess() {
    audit = null;
    loadConfiguration();
    scheduleRepeatedly(
        Parameters.ROUND_INTERVAL_MILLIS,
        () -> Optional.ofNullable(audit).ifPresent(this::auditStore));
  }

  private void auditStore(Audit current) {
    StoreRead read = current.store().readState();
    AuditedShard shard = current.shard();
    for (int key = 0; key < read.rows().size(); key++) {
      Row row = read.rows().get(key);
      if (!row.equals(current.indexedRows().set(key, row))) {
        indexRow(shard.getIndex(), Keys.getId(key), row);
      }
    }
    shard.setWatermark(read.watermark());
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

  private static void indexRow(CopyIndex index, KeyId key, Row row) {
    index.deleteRecord(key);
    for (int count = 0; count < row.rowCount(); count++) {
      index.addRow(key, row.position(), row.value());
    }
  }

  private void sendMessage(OpenRound round, CopyMessage message, int stepCount) {
    scheduler.trace(() -> getName() + " " + message);
    CopyMessageProto request = AuditCodec.encodeCopyMessage(0, message);
    long ageMillis = scheduler.getMillis() - round.read().millis();
    cluster.network.<SourceMessageProto>call(
        this,
        round.sourceAgent(),
        stepCount == 0 ? CALL_TIMEOUT_MILLIS : NARROWING_CALL_TIMEOUT_MILLIS,
        respond -> round.sourceAgent().acceptMessage(getName(), request, ageMillis, respond),
        response ->
            response.ifPresentOrElse(
                reply -> acceptReply(round, AuditCodec.decodeSourceMessage(reply), stepCount + 1),
                () ->
                    round
                        .shard()
                        .failRound(new Problem(Reason.SOURCE_AGENT_UNREACHABLE, "no response"))));
  }

  private void acceptReply(OpenRound round, SourceMessage reply, int stepCount) {
    AuditedShard shard = round.shard();
    switch (reply) {
      case SourceMessage.Query query ->
          shard
              .answerQuery(query, stepCount < GUARANTEED_STEP_COUNT ? RECORD_BUDGET : 0)
              .ifPresent(answer -> sendMessage(round, answer, stepCount));
      case SourceMessage.Judgement judgement -> {
        String label = getName() + "#" + ++resultCount;
        scheduler.trace(() -> "result " + label + " readMillis=" + round.read().millis());
        cluster.observer.observeResult(label, round.read(), judgement.result());
        shard.finishRound(judgement, round.readTime(), label);
      }
      case SourceMessage.Restart _ -> shard.abandonRound();
      case SourceMessage.Refusal refusal -> shard.failRound(refusal.problem());
    }
  }
}
