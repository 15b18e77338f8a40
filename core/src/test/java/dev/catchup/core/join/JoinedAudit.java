package dev.catchup.core.join;

import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.audit.RoundContext;
import dev.catchup.core.audit.ViewPolicy;
import dev.catchup.core.copy.ChangeApplier;
import dev.catchup.core.copy.CopySession;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.source.PendingEntries;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyEvent;
import dev.catchup.spi.copy.RowCells;
import dev.catchup.spi.copy.RowChanges;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The rounds of one joined view-shard, under a virtual clock. */
final class JoinedAudit implements CopyBatch.Consumer {
  private static final Duration GAP_TIMEOUT = Duration.ofSeconds(45);
  private static final long KEY_BYTE_COUNT = 1L << 30;

  private final CopySession copy = new CopySession(1);
  private final CopyBatch batch = new CopyBatch(Set.of(ShardId.of(0)), this);
  private final GapTable table = new GapTable(1, GapLimits.createForMemory(KEY_BYTE_COUNT));
  private final JoinMaintainer join;
  private final AuditSession audit;
  private final GapPolicy policy;

  JoinedAudit(JoinMaintainer join, boolean isWatermarkContiguous) {
    this.join = join;
    audit =
        new AuditSession(
            join.getDerivedShard(),
            new ViewPolicy(0, GAP_TIMEOUT),
            AuditSession.createKeyLimit(KEY_BYTE_COUNT));
    policy = new GapPolicy(isWatermarkContiguous, false, GAP_TIMEOUT, Duration.ofSeconds(1));
  }

  @Override
  public void acceptRows(ShardId shard, RowChanges rows) {
    ChangeApplier.applyChanges(rows, copy.getIndex());
    copy.getCells().applyChanges(rows);
  }

  @Override
  public void acceptEvent(ShardId shard, CopyEvent event) {}

  void putRecord(KeyId key, RowCells cells) {
    batch.getShard(0).putRecord(key, Positions.NONE, cells.computeRowHash());
    batch.getShard(0).setLastRowCells(cells);
  }

  List<GapGroup> listConfirmedGroups(long head, long second) {
    return runRound(head, head, second).gaps().groups().stream()
        .filter(GapGroup::isConfirmed)
        .toList();
  }

  AuditResult runRound(long watermark, long head, long second) {
    for (boolean isAtHead = false; !isAtHead; ) {
      isAtHead = join.advanceTo(head, Integer.MAX_VALUE);
    }
    long nanos = TimeUnit.SECONDS.toNanos(second);
    batch.flushRows();
    if (watermark == Positions.NONE) {
      copy.getHeads().recordHead(head, nanos - 1);
    } else {
      copy.setWatermark(watermark);
    }
    RoundContext context =
        new RoundContext(head, 0, nanos, nanos, null, null, new PendingEntries(), join);
    SourceMessage reply =
        audit.acceptSnapshot(copy.takeSnapshot(table, nanos, nanos), context).computeReply();
    while (reply instanceof SourceMessage.Query query) {
      reply = audit.acceptAnswer(copy.answerQuery(query, 1 << 18).orElseThrow()).computeReply();
    }
    return reply instanceof SourceMessage.Evaluation evaluation
        ? copy.acceptEvaluation(table, evaluation, policy, true).orElseThrow()
        : runRound(watermark, head, second);
  }
}
