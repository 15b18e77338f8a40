package dev.catchup.benchmarks;

import dev.catchup.core.copy.CopySession;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.SourceMessage.Evaluation;
import java.time.Duration;

/** The copy's side of one view-shard with a contiguous watermark, without an agent around it. */
record CopyShard(CopySession session, GapTable table) {
  private static final GapLimits LIMITS = GapLimits.createForMemory(1L << 30);
  private static final GapPolicy POLICY =
      new GapPolicy(true, false, Duration.ofSeconds(45), Duration.ofSeconds(1));

  static CopyShard createShard(int shard) {
    return new CopyShard(new CopySession(shard), new GapTable((long) shard << 32, LIMITS));
  }

  Snapshot takeSnapshot() {
    long nowNanos = System.nanoTime();
    return session.takeSnapshot(table, nowNanos, nowNanos);
  }

  AuditResult acceptEvaluation(Evaluation evaluation) {
    return session.acceptEvaluation(table, evaluation, POLICY, true).orElseThrow();
  }
}
