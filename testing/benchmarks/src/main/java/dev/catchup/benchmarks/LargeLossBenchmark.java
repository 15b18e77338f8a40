package dev.catchup.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.audit.RoundContext;
import dev.catchup.core.audit.ViewPolicy;
import dev.catchup.core.copy.CopySession;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.round.CopyMessage.Answer;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.core.round.SourceMessage.Query;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.SplitMix64;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Audits a snapshot of one table, on one thread and without agents, while the copy is truncated,
 * reloaded, and reloaded with one position in every record. The limits follow from the heap, and
 * the pace of rounds and steps is that of a flooded view-shard. The time between rounds is skipped.
 */
final class LargeLossBenchmark {
  private static final long HEAD = 1L << 40;
  private static final Duration GAP_TIMEOUT = Duration.ofSeconds(45);
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();
  private static final int RECORD_BUDGET = 1 << 17;
  private static final int GUARANTEED_STEP_COUNT = 8;
  private static final long CHUNK_BYTE_COUNT = ChangeHistory.computeChunkByteCount(1, 1 << 14);

  private final int recordCount;
  private final SourceShard source =
      new SourceShard(
          "history",
          0,
          1,
          new ChunkPool(
              () -> Optional.of(Arena.ofShared().allocate(CHUNK_BYTE_COUNT, Long.BYTES)),
              CHUNK_BYTE_COUNT));
  private final CopySession copy = new CopySession(1);
  private final long heapByteCount = Runtime.getRuntime().maxMemory();
  private final GapTable table = new GapTable(1, GapLimits.createForMemory(heapByteCount / 4));
  private final AuditSession audit =
      new AuditSession(
          source, new ViewPolicy(0, GAP_TIMEOUT), AuditSession.createKeyLimit(heapByteCount / 3));
  private long clockNanos;
  private long eventNanos;
  private long workNanos;
  private long maxRoundNanos;

  private LargeLossBenchmark(int recordCount) {
    this.recordCount = recordCount;
  }

  static void runBenchmark(int recordCount) {
    new LargeLossBenchmark(recordCount).measureEvents();
  }

  private void measureEvents() {
    for (int id = 0; id < recordCount; id++) {
      long[] fingerprints = {Fingerprints.computeRowTerm(id)};
      source.appendEntry(
          HEAD - 1, hashId(id), Integer.toString(id).getBytes(UTF_8), fingerprints, 0);
      source.trimHistory(1, HEAD);
    }
    reloadCopy(recordCount, Positions.NONE);
    runUntil("intact", LargeLossBenchmark::isVerified);
    reloadCopy(0, Positions.NONE);
    runUntil("truncated, first finding", result -> countConfirmedRecords(result) > 0);
    runUntil(
        "truncated, 99% counted", result -> countConfirmedRecords(result) >= 0.99 * recordCount);
    reloadCopy(recordCount, Positions.NONE);
    runUntil("repaired", LargeLossBenchmark::isVerified);
    reloadCopy(recordCount, HEAD);
    runUntil("intact at one position", LargeLossBenchmark::isVerified);
  }

  private void reloadCopy(int count, long position) {
    copy.reset();
    for (int id = 0; id < count; id++) {
      copy.getIndex().putRecord(hashId(id), position, id);
    }
    copy.setWatermark(HEAD);
    eventNanos = clockNanos;
    workNanos = 0;
    maxRoundNanos = 0;
  }

  private void runUntil(String name, Predicate<AuditResult> condition) {
    boolean isMet = false;
    long endNanos = clockNanos;
    while (!isMet && clockNanos - eventNanos < TIMEOUT_NANOS) {
      long startNanos = System.nanoTime();
      AuditResult result = runRound();
      long roundNanos = System.nanoTime() - startNanos;
      Measurements.checkResult(countConfirmedRecords(result) <= recordCount, result.gaps());
      isMet = condition.test(result);
      endNanos = clockNanos + roundNanos;
      clockNanos +=
          Math.max(roundNanos, (countConfirmedRecords(result) > 0 ? 2 : 1) * SECOND_NANOS);
      workNanos += roundNanos;
      maxRoundNanos = Math.max(maxRoundNanos, roundNanos);
    }
    ManagementFactory.getMemoryMXBean().gc();
    System.out.printf(
        Locale.ROOT,
        "large-loss, %s: %s after %.1f s; rounds took %.1f s, the slowest %.1f s; %d tracked keys; %d MB of live heap%n",
        name,
        isMet ? "reached" : "NOT reached",
        (endNanos - eventNanos) / 1e9,
        workNanos / 1e9,
        maxRoundNanos / 1e9,
        table.getKeyCount(),
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000);
  }

  private AuditResult runRound() {
    RoundContext context = new RoundContext(HEAD, 0, clockNanos, clockNanos, null);
    SourceMessage reply =
        audit
            .acceptSnapshot(copy.takeSnapshot(table, clockNanos, clockNanos), context)
            .computeReply();
    Long listingNanos = null;
    for (int stepCount = 1; reply instanceof Query query; stepCount++) {
      if (listingNanos == null && !query.listedRanges().isEmpty()) {
        listingNanos = System.nanoTime();
      }
      boolean mayContinue =
          stepCount < GUARANTEED_STEP_COUNT
              || listingNanos == null
              || System.nanoTime() - listingNanos < SECOND_NANOS;
      Answer answer = copy.answerQuery(query, mayContinue ? RECORD_BUDGET : 0).orElseThrow();
      reply = audit.acceptAnswer(answer).computeReply();
    }
    GapPolicy policy = new GapPolicy(true, false, GAP_TIMEOUT, Duration.ofSeconds(1));
    return reply instanceof Evaluation evaluation
        ? copy.acceptEvaluation(table, evaluation, policy, true).orElseThrow()
        : runRound();
  }

  private static boolean isVerified(AuditResult result) {
    return result.progress().verifiedPosition() == HEAD && result.gaps().groups().isEmpty();
  }

  private static long countConfirmedRecords(AuditResult result) {
    return result.gaps().groups().stream()
        .filter(GapGroup::isConfirmed)
        .mapToLong(GapGroup::recordCount)
        .sum();
  }

  private static KeyId hashId(int id) {
    return new KeyId(SplitMix64.getOutput(1, id), SplitMix64.getOutput(2, id));
  }
}
