package dev.catchup.core.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.core.copy.CopySession;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.finding.Finding;
import dev.catchup.core.finding.FindingOffer;
import dev.catchup.core.gap.GapLimits;
import dev.catchup.core.gap.GapPolicy;
import dev.catchup.core.gap.SharedLimit;
import dev.catchup.core.gap.TableKeeper;
import dev.catchup.core.inventory.ViewShard;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.SourceTable;
import dev.catchup.core.report.TableBackup;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.SourceMessage;
import dev.catchup.core.round.SourceMessage.Evaluation;
import dev.catchup.core.round.SourceMessage.Query;
import dev.catchup.core.round.SourceMessage.Restart;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.ChunkPool;
import dev.catchup.core.source.SourceShard;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** One source shard and one copy, connected by direct calls under a virtual clock. */
final class AuditFixture {
  static final Duration GAP_TIMEOUT = Duration.ofSeconds(45);
  static final String HISTORY_ID = "history";

  SourceShard source;
  final CopySession copy;
  private final ViewPolicy policy;
  SharedLimit sourceKeyLimit;
  private final GapLimits limits;
  GapPolicy gapPolicy;
  TableKeeper.Binding binding = new TableKeeper.Binding(1, 1, 1, 1);
  TableKeeper keeper;
  AuditSession session;

  /** The positions that compaction has removed from a replica of the log. */
  final Set<Long> removedPositions = new HashSet<>();

  /** The entries that a {@link ReplaySearch} can read, by position. */
  final NavigableMap<Long, List<ReplaySearch.Version>> retainedLog = new TreeMap<>();

  long trimmedThrough = Positions.BEFORE_FIRST;
  int pageCountPerRound = 4;
  int readPageCount;
  long head = Positions.BEFORE_FIRST;
  long nowNanos = Long.MAX_VALUE - Duration.ofSeconds(20).toNanos(); // The clock overflows.
  long wallMillis;
  long hashSeed;
  SourceTable table = SourceTable.UNKNOWN;
  int queryCount;
  int renewalCount;
  int recordBudget = 100_000;
  int maxQueryCountPerRound = Integer.MAX_VALUE;
  Duration compactionAge;
  Runnable beforeAnswer = () -> {};
  Runnable betweenSteps = () -> {};
  private long lastTableId;
  private AuditResult lastResult;

  AuditFixture(boolean isWatermarkContiguous) {
    this(isWatermarkContiguous, 1L << 30);
  }

  AuditFixture(boolean isWatermarkContiguous, long gapByteCount) {
    this(new ViewPolicy(0, GAP_TIMEOUT), isWatermarkContiguous, gapByteCount, 0);
  }

  AuditFixture(
      ViewPolicy policy, boolean isWatermarkContiguous, long gapByteCount, long firstPosition) {
    this.policy = policy;
    gapPolicy = new GapPolicy(isWatermarkContiguous, false, GAP_TIMEOUT, Duration.ofSeconds(1));
    copy = new CopySession(1, policy.ttlClockTolerance() != null);
    sourceKeyLimit = AuditSession.createKeyLimit(gapByteCount);
    limits = GapLimits.createForMemory(gapByteCount);
    keeper = createKeeper();
    replaceSource(HISTORY_ID, firstPosition);
  }

  /** Creates a copy of a source whose retained log can be searched. */
  static AuditFixture createWithRetainedLog() {
    return new AuditFixture(new ViewPolicy(0, GAP_TIMEOUT).withLogSearch(true), false, 1L << 30, 0);
  }

  /** Makes the inferred watermark a claim, as {@code watermark: inferred} does. */
  void claimInference() {
    gapPolicy = new GapPolicy(false, true, GAP_TIMEOUT, Duration.ofSeconds(1));
  }

  /** Continues with a source agent that knows nothing yet. */
  void replaceSource(String historyId, long firstPosition) {
    source = new SourceShard(historyId, firstPosition, 1, createPool());
    session = createSession();
  }

  /**
   * Cuts the history to between 16 and 32 entries from now on, as {@code history_max_size} does.
   */
  void limitHistory() {
    source.changeProjections(
        source.getProjectionIds(),
        new ChunkPool(Optional::empty, ChangeHistory.computeChunkByteCount(1, 16)));
  }

  static ChunkPool createPool() {
    long chunkByteCount = ChangeHistory.computeChunkByteCount(1, 16);
    return new ChunkPool(
        () -> Optional.of(Arena.ofAuto().allocate(64 * chunkByteCount, Long.BYTES)),
        chunkByteCount);
  }

  static KeyId hashKey(int key) {
    return hashKey(encodeKey(key), 0);
  }

  KeyId hashKey(byte[] key) {
    return hashKey(key, hashSeed);
  }

  private static KeyId hashKey(byte[] key, long seed) {
    HashValue128 hash = Hashing.xxh3_128(seed).hashBytesTo128Bits(key);
    return new KeyId(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  /** Commits a write, or a delete if {@code value} is null. */
  void commitEntry(long position, int key, Integer value) {
    commitFingerprint(position, key, value == null ? null : Fingerprints.computeRowTerm(value));
  }

  void commitFingerprint(long position, int key, Long fingerprint) {
    long[] fingerprints = fingerprint == null ? null : new long[] {fingerprint};
    source.appendEntry(position, hashKey(encodeKey(key)), encodeKey(key), fingerprints, nowNanos);
    head = position;
    if (policy.isLogSearchable()) {
      retainedLog
          .computeIfAbsent(position, _ -> new ArrayList<>())
          .add(
              new ReplaySearch.Version(
                  hashKey(encodeKey(key)),
                  fingerprint == null ? Fingerprints.ABSENT : fingerprint));
    }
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
    copy.getIndex().putRecord(hashKey(encodeKey(key)), position, value);
  }

  void deleteRecord(int key) {
    copy.getIndex().deleteRecord(hashKey(encodeKey(key)));
  }

  /** Replaces the source agent, as a failover does. */
  void replaceSession() {
    session.releaseLimits();
    session = createSession();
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
    return runRoundAfter(Duration.ofSeconds(1));
  }

  AuditResult runRoundAfter(Duration delay) {
    advanceTime(delay);
    SourceMessage reply = sendSnapshot(takeSnapshot());
    if (reply instanceof Restart) {
      reply = sendSnapshot(takeSnapshot());
    }
    for (int count = 1; reply instanceof Query query; count++) {
      queryCount++;
      beforeAnswer.run();
      int budget = count < maxQueryCountPerRound ? recordBudget : 0;
      reply = runSteps(session.acceptAnswer(copy.answerQuery(query, budget).orElseThrow()));
    }
    if (reply instanceof SourceMessage.Renewal && copy.acceptRenewal(keeper.getTable())) {
      renewalCount++;
      return lastResult;
    }
    Evaluation evaluation = ((Evaluation) reply).withTable(table);
    copy.getHeads().recordHead(evaluation.progress().head(), nowNanos);
    AuditResult result =
        copy.acceptEvaluation(keeper.getTable(), evaluation, gapPolicy, false).orElseThrow();
    lastResult = result;
    keeper.recordResult(nowNanos);
    LogChecks checks = session.getLogChecks();
    long[] positions = checks.listPendingPositions(256);
    checks.recordLookup(
        positions, LongStream.of(positions).filter(removedPositions::contains).toArray());
    for (int count = 0; count < pageCountPerRound; count++) {
      checks.getReplaySearch().planRead().ifPresent(this::readPage);
    }
    return result;
  }

  private void readPage(ReplaySearch.Read read) {
    readPageCount++;
    long firstPosition = Math.max(read.fromPosition(), trimmedThrough + 1);
    long lastPosition = Math.min(read.toPosition(), firstPosition + LogScan.STEP - 1);
    session
        .getLogChecks()
        .getReplaySearch()
        .recordRead(
            read,
            lastPosition,
            firstPosition == read.fromPosition(),
            retainedLog.tailMap(firstPosition, true).entrySet().stream()
                .takeWhile(entry -> entry.getKey() <= lastPosition)
                .flatMap(entry -> entry.getValue().stream())
                .toList());
  }

  Snapshot takeSnapshot() {
    return copy.takeSnapshot(keeper.getTable(), nowNanos, nowNanos);
  }

  /** Lists the keys of the gap table, each as a group of one. */
  List<GapGroup> listGaps() {
    List<GapGroup> gaps = new ArrayList<>();
    keeper.getTable().forEachGap(gaps::add);
    return gaps;
  }

  /** Replaces the gap table as a restart of the copy agent does; {@code backup} may be null. */
  void restartCopyAgent(TableBackup backup) throws IOException {
    keeper.getTable().releaseLimits();
    keeper = createKeeper();
    if (backup != null) {
      keeper.restoreBackup(backup, nowNanos);
    }
  }

  /** Returns the groups of the last result as findings that the leader has committed. */
  FindingOffer createOffer() {
    List<Finding> findings =
        lastResult.gaps().groups().stream()
            .filter(GapGroup::isConfirmed)
            .map(
                group ->
                    new Finding(
                        group.id(),
                        new ViewShard("search", 0),
                        lastResult.progress().historyId(),
                        lastResult.round(),
                        group,
                        lastResult.gaps().detailsByGroupId().get(group.id()).keys(),
                        0))
            .toList();
    return new FindingOffer(findings, lastResult.round().computeId(), Map.of(), 0);
  }

  void acceptOffer(FindingOffer offer) {
    keeper.getTable().acceptOffer(offer, this::hashKey);
  }

  /** Lists the groups that have keys; the finding of any other closes. */
  static List<Long> listGroupIds(AuditResult result) {
    return result.gaps().groups().stream()
        .map(GapGroup::id)
        .filter(id -> id != GapGroup.NO_ID)
        .toList();
  }

  /**
   * Asserts that the finding of {@code groupId} closes as repaired, and no group has {@code key}.
   */
  void assertRepaired(AuditResult result, long groupId, int key) {
    assertThat(listGroupIds(result)).doesNotContain(groupId);
    assertThat(result.gaps().successorIds()).doesNotContainKey(groupId);
    assertThat(keeper.getTable().hasGap(hashKey(encodeKey(key)), true))
        .as("key %d is in a group", key)
        .isFalse();
  }

  private TableKeeper createKeeper() {
    return new TableKeeper(binding, limits, () -> ++lastTableId << 32);
  }

  SourceMessage sendSnapshot(Snapshot snapshot) {
    RoundContext context = new RoundContext(head, wallMillis, nowNanos, nowNanos, compactionAge);
    return runSteps(session.acceptSnapshot(snapshot, context));
  }

  private SourceMessage runSteps(RoundTask task) {
    SourceMessage reply = task.runStep(1);
    for (; reply == null; reply = task.runStep(1)) {
      betweenSteps.run();
    }
    return reply;
  }

  private AuditSession createSession() {
    return new AuditSession(source, policy, sourceKeyLimit);
  }

  private static byte[] encodeKey(int key) {
    return ("key-" + key).getBytes(UTF_8);
  }
}
