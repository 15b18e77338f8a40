package dev.catchup.agent.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.source.FollowedShard.SessionKey;
import dev.catchup.agent.support.Environment;
import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.audit.ViewPolicy;
import dev.catchup.core.copy.CopySession;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.core.gap.GapTable;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.core.round.SourceMessage.Restart;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Another thread uses the shard while one view's round iterates over a flood. */
class FollowedShardTest {
  private static final int GAP_COUNT = 50_000;
  private static final ViewPolicy POLICY = new ViewPolicy(0, Duration.ofSeconds(45));
  private static final SessionKey KEY = new SessionKey("view", "agent");

  private final AtomicLong clockNanos = new AtomicLong();
  private final AtomicReference<Runnable> nextClockAction = new AtomicReference<>();
  private final GapTable table = createTable();
  private final CopySession copy = new CopySession(1);
  private final FollowedShard shard =
      new FollowedShard(AuditSession.createKeyLimit(1L << 30), new SteppingEnvironment());

  @BeforeEach
  void skipEveryEntry() {
    shard.beginHistory(createState());
    copy.setWatermark(-1);
    shard.markSynchronized(-1, 0, "");
    finishRound();
    for (int position = 0; position < GAP_COUNT; position++) {
      KeyId key = new KeyId((position + 1) * 0x9E3779B97F4A7C15L, position);
      shard.appendEntry(position, key, new byte[1], new long[] {Fingerprints.computeRowTerm(1)}, 0);
    }
    shard.markSynchronized(GAP_COUNT - 1, 0, "");
    copy.setWatermark(GAP_COUNT - 1);
  }

  @Test
  void cancelsRoundWhoseHistoryIsReplaced() {
    CompletableFuture<Boolean> replacement =
        callDuringRound(
            () -> {
              shard.beginHistory(createState());
              return true;
            });

    assertThat(runRound(copy, KEY)).isInstanceOf(Restart.class);
    assertThat(replacement.join()).isTrue();
  }

  @Test
  void judgesAnotherViewButNoSecondRoundOfSameSession() {
    CopySession otherCopy = new CopySession(2);
    otherCopy.setWatermark(-1);
    CompletableFuture<SourceMessage> otherReply =
        callDuringRound(
            () -> {
              synchronized (shard) {
                long nowNanos = clockNanos.get();
                shard.markSynchronized(GAP_COUNT - 1, nowNanos, "");
                assertThat(
                        shard.tryAcceptSnapshot(
                            KEY,
                            POLICY,
                            otherCopy.takeSnapshot(createTable(), 0, 0),
                            nowNanos,
                            nowNanos))
                    .isNull();
                return runRound(otherCopy, new SessionKey("other", "agent"));
              }
            });

    AuditResult result = finishRound();

    assertThat(result.gaps().groups().getFirst().recordCount()).isEqualTo(GAP_COUNT);
    assertThat(otherReply.join()).isInstanceOf(Evaluation.class);
  }

  private SourceMessage runRound(CopySession session, SessionKey key) {
    return shard.tryAcceptSnapshot(
        key, POLICY, session.takeSnapshot(key.equals(KEY) ? table : createTable(), 0, 0), 0, 0);
  }

  private AuditResult finishRound() {
    GapPolicy policy = new GapPolicy(true, false, POLICY.gapTimeout(), Duration.ofSeconds(1));
    return copy.acceptEvaluation(table, (Evaluation) runRound(copy, KEY), policy, true)
        .orElseThrow();
  }

  private static GapTable createTable() {
    return new GapTable(1, GapLimits.createForMemory(1L << 30));
  }

  /** The round reads the clock under the shard's lock, which starts {@code call}. */
  private <T> CompletableFuture<T> callDuringRound(Supplier<T> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    nextClockAction.set(
        () -> {
          var _ = result.completeAsync(call, FollowedShardTest::startUntilBlocked);
        });
    return result;
  }

  private static void startUntilBlocked(Runnable task) {
    Thread thread = Thread.ofPlatform().start(task);
    while (thread.isAlive() && thread.getState() != Thread.State.BLOCKED) {
      Thread.onSpinWait();
    }
  }

  private static SourceShard createState() {
    long chunkByteCount = ChangeHistory.computeChunkByteCount(1, 256);
    ChunkPool pool =
        new ChunkPool(
            () -> Optional.of(Arena.ofAuto().allocate(64 * chunkByteCount, Long.BYTES)),
            chunkByteCount);
    return new SourceShard("history", 0, 1, pool);
  }

  /** Each reading is a whole slice after the previous one. */
  private final class SteppingEnvironment implements Environment {
    @Override
    public long readNanos() {
      Optional.ofNullable(nextClockAction.getAndSet(null)).ifPresent(Runnable::run);
      return clockNanos.addAndGet(Duration.ofMillis(20).toNanos());
    }

    @Override
    public long readWallMillis() {
      return 0;
    }

    @Override
    public long generateId() {
      return clockNanos.incrementAndGet();
    }
  }
}
