package dev.catchup.core.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.core.copy.CopySession;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.KnownGaps;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Judgement;
import dev.catchup.core.round.SourceMessage.Query;
import dev.catchup.core.round.SourceMessage.Restart;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** One source shard and one copy, connected by direct calls under a virtual clock. */
final class AuditFixture {
  static final Duration GAP_TIMEOUT = Duration.ofSeconds(45);
  static final String HISTORY_ID = "history";

  final SourceShard source;
  final CopySession copy;
  private final ViewPolicy policy;
  private final GapLimits limits;
  AuditSession session;
  long head = Positions.BEFORE_FIRST;
  long nowNanos = Long.MAX_VALUE - Duration.ofSeconds(20).toNanos(); // The clock overflows.
  long wallMillis;
  int queryCount;
  int recordBudget = 100_000;
  int maxQueryCountPerRound = Integer.MAX_VALUE;
  Duration compactionAge;
  Runnable beforeAnswer = () -> {};
  BooleanSupplier lockYielder = () -> false;
  private long lastTrackerId;
  private KnownGaps knownGaps;

  AuditFixture(boolean isWatermarkContiguous) {
    this(isWatermarkContiguous, GapLimits.createForMemory(1L << 30));
  }

  AuditFixture(boolean isWatermarkContiguous, GapLimits limits) {
    this(new ViewPolicy(0, isWatermarkContiguous, GAP_TIMEOUT), limits);
  }

  AuditFixture(ViewPolicy policy, GapLimits limits) {
    this.policy = policy;
    copy = new CopySession(1, policy.ttlClockTolerance() != null);
    this.limits = limits;
    long chunkByteCount = ChangeHistory.computeChunkByteCount(1, 16);
    ChunkPool pool =
        new ChunkPool(
            () -> Optional.of(Arena.ofAuto().allocate(64 * chunkByteCount, Long.BYTES)),
            chunkByteCount);
    source = new SourceShard(HISTORY_ID, 0, 1, pool);
    session = createSession();
  }

  static KeyId hashKey(int key) {
    HashValue128 hash = Hashing.xxh3_128().hashBytesTo128Bits(encodeKey(key));
    return new KeyId(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  /** Commits a write, or a delete if {@code value} is null. */
  void commitEntry(long position, int key, Integer value) {
    commitFingerprint(position, key, value == null ? null : Fingerprints.computeRowTerm(value));
  }

  void commitFingerprint(long position, int key, Long fingerprint) {
    long[] fingerprints = fingerprint == null ? null : new long[] {fingerprint};
    source.appendEntry(position, hashKey(key), encodeKey(key), fingerprints, nowNanos);
    head = position;
  }

  /** Commits a write at the next position, and applies it. */
  void replicateWrite(int key, int value) {
    commitEntry(head + 1, key, value);
    putRecord(key, head, value);
    copy.setWatermark(head);
  }

  /** Commits a write at the next position, which the copy claims without applying it. */
  void skipWrite(int key, Integer value) {
    commitEntry(head + 1, key, value);
    copy.setWatermark(head);
  }

  void putRecord(int key, long position, int value) {
    copy.getIndex().putRecord(hashKey(key), position, value);
  }

  void deleteRecord(int key) {
    copy.getIndex().deleteRecord(hashKey(key));
  }

  /** Replaces the source agent, as a failover does. */
  void replaceSession(AuditResult lastResult) {
    session.releaseLimits();
    session = createSession();
    knownGaps = lastResult == null ? null : KnownGaps.createFrom(lastResult);
  }

  void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
    wallMillis += duration.toMillis();
  }

  /** Runs rounds one second apart, and returns the last result. */
  AuditResult runRounds(int roundCount) {
    for (int round = 1; round < roundCount; round++) {
      runRound();
    }
    return runRound();
  }

  AuditResult runRound() {
    advanceTime(Duration.ofSeconds(1));
    SourceMessage reply = sendSnapshot(copy.takeSnapshot(knownGaps));
    if (reply instanceof Restart) {
      reply = sendSnapshot(copy.takeSnapshot(knownGaps));
    }
    knownGaps = null;
    for (int count = 1; reply instanceof Query query; count++) {
      queryCount++;
      beforeAnswer.run();
      int budget = count < maxQueryCountPerRound ? recordBudget : 0;
      reply = session.acceptAnswer(copy.answerQuery(query, budget).orElseThrow(), nowNanos);
    }
    Judgement judgement = (Judgement) reply;
    copy.acceptJudgement(judgement);
    return judgement.result();
  }

  SourceMessage sendSnapshot(Snapshot snapshot) {
    RoundContext context = new RoundContext(head, wallMillis, nowNanos, nowNanos, compactionAge);
    return session.acceptSnapshot(snapshot, context, nowNanos);
  }

  private AuditSession createSession() {
    return new AuditSession(
        source, policy, limits, () -> ++lastTrackerId << 32, () -> lockYielder.getAsBoolean());
  }

  private static byte[] encodeKey(int key) {
    return ("key-" + key).getBytes(UTF_8);
  }
}
