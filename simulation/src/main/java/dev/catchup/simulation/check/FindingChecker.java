package dev.catchup.simulation.check;

import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.verdict.Finding;
import dev.catchup.core.verdict.Round;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.simulation.store.CopyStore;
import dev.catchup.simulation.store.GapOracle;
import dev.catchup.simulation.store.Keys;
import dev.catchup.simulation.store.LogEntry;
import dev.catchup.simulation.store.SourceLog;
import dev.catchup.simulation.store.SourceStore;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Checks P2 and P4: that findings are true, on time, and kept until the repair. */
final class FindingChecker {
  /** A finding that a client has read, and that no read of the copy has shown repaired. */
  private record Obligation(Finding finding, long replyMillis) {}

  static final long DETECTION_TIMEOUT_MILLIS = 60_000;

  private final SourceStore source;
  private final int keyCount;
  private final List<CopyStore> stores = new ArrayList<>();
  private final List<JudgedRead> reads = new ArrayList<>();
  private final Map<Round, JudgedRead> readsByRound = new HashMap<>();
  private final Set<Finding> checkedFindings = new HashSet<>();
  private final Set<Finding> repliedFindings = new HashSet<>();
  private final List<Obligation> obligations = new ArrayList<>();

  FindingChecker(SourceStore source, int keyCount) {
    this.source = source;
    this.keyCount = keyCount;
  }

  void addStore(CopyStore store) {
    stores.add(store);
  }

  void addRead(JudgedRead read) {
    reads.add(read);
    readsByRound.put(new Round(read.result().trackerId(), read.result().roundNumber()), read);
  }

  int getFindingCount() {
    return (int) checkedFindings.stream().mapToLong(Finding::id).distinct().count();
  }

  void checkFindingsAreTrue(Verdict verdict) {
    for (Finding finding : verdict.findings()) {
      if (checkedFindings.add(finding)) {
        checkFindingIsTrue(finding);
      }
    }
  }

  void checkFindingsAreKept(Verdict reply, long requestMillis, long nowMillis) {
    obligations.removeIf(
        obligation -> {
          Finding finding = obligation.finding();
          boolean isOmitted = obligation.replyMillis() < requestMillis && !isListed(finding, reply);
          Invariant.P4_FINDING_STAYS_UNTIL_REPAIR.check(
              !isOmitted || isRepaired(finding), () -> finding + " is not in " + reply);
          return isOmitted;
        });
    for (Finding finding : reply.findings()) {
      if (repliedFindings.add(finding)) {
        obligations.add(new Obligation(finding, nowMillis));
      }
    }
  }

  void checkGapsAreReported(Verdict reply) {
    GapOracle oracle = stores.getLast().getOracle();
    for (int key = 0; key < keyCount; key++) {
      if (oracle.getDetectionMillis(key) >= DETECTION_TIMEOUT_MILLIS) {
        int gapKey = key;
        Invariant.P2_GAP_IS_REPORTED_IN_TIME.check(
            isReported(key, reply),
            () ->
                "key=%d, validUntil=%d, %s".formatted(gapKey, oracle.getValidUntil(gapKey), reply));
      }
    }
  }

  boolean areAllGapsReported(Verdict reply) {
    return IntStream.range(0, keyCount)
        .allMatch(key -> !stores.getLast().getOracle().isGap(key) || isReported(key, reply));
  }

  private void checkFindingIsTrue(Finding finding) {
    GapKey gapKey = finding.group().firstKey();
    int key = Keys.findKey(gapKey.id());
    long position = gapKey.expectedPosition();
    Supplier<String> detail = () -> "key=" + key + ", " + finding;
    Invariant.P2_LAG_IS_NOT_MISSING.check(
        stores.stream().anyMatch(store -> store.getOracle().getReportableThrough(key) >= position),
        detail);
    // An incomplete result may repeat a gap whose repair it could not prove.
    JudgedRead read = getRead(finding);
    boolean isIncorrect =
        !read.result().isComplete()
            || read.findValidUntil(key, read.result().head())
                < Math.max(position, read.getJudgedThrough());
    boolean isEntryOfKey =
        gapKey.kind() == GapKind.UNEXPECTED
            || read.log().listEntries(key).stream().anyMatch(entry -> entry.position() == position);
    Invariant.P2_FINDING_NAMES_INCORRECT_ENTRY.check(isIncorrect && isEntryOfKey, detail);
  }

  /**
   * Returns whether {@code reply} has a finding that stands for the first key of {@code finding}.
   */
  private static boolean isListed(Finding finding, Verdict reply) {
    GapKey key = finding.group().firstKey();
    return reply.findings().stream()
        .anyMatch(
            listed ->
                (listed.id() == finding.id()
                        && listed.firstSeenMillis() == finding.firstSeenMillis())
                    || listed.group().firstKey().id().equals(key.id())
                    || (listed.group().recordCount() > 1
                        && (listed.group().toPosition() >= key.expectedPosition()
                            || !listed.historyId().equals(finding.historyId()))));
  }

  private boolean isRepaired(Finding finding) {
    GapKey gapKey = finding.group().firstKey();
    int key = Keys.findKey(gapKey.id());
    JudgedRead origin = getRead(finding);
    return reads.stream()
        .filter(read -> read.read().millis() >= origin.read().millis())
        .anyMatch(
            read ->
                read.findValidUntil(key, Positions.MAX)
                    >= (read.log().equals(origin.log())
                        ? gapKey.expectedPosition()
                        : findPositionInNewHistory(finding, read)));
  }

  /** A finding that continues in a new history names a position of that history. */
  private long findPositionInNewHistory(Finding finding, JudgedRead read) {
    return checkedFindings.stream()
        .filter(
            later ->
                later.id() == finding.id() && later.historyId().equals(read.result().historyId()))
        .mapToLong(later -> later.group().firstKey().expectedPosition())
        .reduce(read.getJudgedThrough(), Math::min);
  }

  /**
   * Returns whether a finding names the gap of {@code key}, or has a range with an entry that it
   * lacks.
   */
  private boolean isReported(int key, Verdict reply) {
    CopyStore store = stores.getLast();
    SourceLog log = source.getLog();

    long validUntil = store.getOracle().getValidUntil(key);
    return reply.findings().stream()
        .map(Finding::group)
        .anyMatch(
            group -> {
              if (group.recordCount() == 1) {
                return group.firstKey().id().equals(Keys.getId(key));
              }
              // Foreign content is reported at the position that it claimed, or at the head if that
              // was lower.
              boolean hasRecord =
                  validUntil == Positions.NONE
                      && group.fromPosition() <= store.getOracle().getMaxClaimedPosition(key);
              return hasRecord
                  || group.firstKey().id().equals(Keys.getId(key))
                  || log.listEntries(key).stream()
                      .mapToLong(LogEntry::position)
                      .anyMatch(
                          position ->
                              position > validUntil
                                  && group.fromPosition() <= position
                                  && position <= group.toPosition());
            });
  }

  private JudgedRead getRead(Finding finding) {
    return Objects.requireNonNull(readsByRound.get(finding.round()));
  }
}
