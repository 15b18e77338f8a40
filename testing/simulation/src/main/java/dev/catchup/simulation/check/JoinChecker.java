package dev.catchup.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.core.finding.Finding;
import dev.catchup.core.report.Cause;
import dev.catchup.core.verdict.Status;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.simulation.fault.FaultListener;
import dev.catchup.simulation.join.JoinCopy;
import dev.catchup.simulation.join.JoinOracle;
import dev.catchup.simulation.join.JoinSource;
import dev.catchup.simulation.node.Cluster;
import dev.catchup.simulation.node.ClusterObserver;
import dev.catchup.simulation.node.CommittedFinding;
import dev.catchup.simulation.node.RoundOutcome;
import dev.catchup.simulation.node.TableContent;
import dev.catchup.simulation.store.Keys;
import dev.catchup.spi.JoinNode;
import dev.catchup.spi.Positions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Holds what agents and monitors say of a joined view against a {@link JoinOracle}. */
public final class JoinChecker implements ClusterObserver, FaultListener {
  private record Content(int key, List<Integer> record) {}

  /** A key that is in a finding, until it is correct through {@code position}. */
  private record Owned(int key, long position) {}

  private final Cluster cluster;
  private final JoinSource source;
  private final JoinCopy copy;
  private final JoinOracle oracle;
  private final Map<Content, Long> provenPositions = new HashMap<>();

  /** The copy's change count at about the time of each confirmation. */
  private final Map<Owned, Integer> changeCountsByGap = new HashMap<>();

  private final Set<Long> findingIds = new HashSet<>();
  private List<CommittedFinding> findings = List.of();
  private boolean hasDataFault;
  private long lastOutageMillis;
  private long lastRoundMillis = -1;
  private int caughtUpReplyCount;
  private @Nullable Verdict lastReply;

  public JoinChecker(Cluster cluster, JoinCopy copy) {
    this.cluster = cluster;
    this.copy = copy;
    source = copy.getSource();
    oracle = new JoinOracle(source, copy);
  }

  /** Until this call, any finding is a false one. */
  public void recordDataFault() {
    hasDataFault = true;
  }

  public int getFindingCount() {
    return findingIds.size();
  }

  public @Nullable Verdict getLastReply() {
    return lastReply;
  }

  /** Returns whether no link is unreachable, and a round has ended since one was. */
  public boolean isAuditing() {
    return lastRoundMillis > lastOutageMillis;
  }

  public boolean isCaughtUp() {
    return caughtUpReplyCount >= cluster.monitors.size();
  }

  /** Checks that no cell which has been constant since {@code position} is wrong and unreported. */
  public void checkLastingFaults(long position, int changeCount) {
    for (int index = 0; index < source.getKeyCount(); index++) {
      int key = index;
      if (copy.listRecordsSince(key, changeCount).stream()
          .allMatch(record -> oracle.hasLastingFault(key, record, position))) {
        Invariant.P2_GAP_IS_REPORTED_IN_TIME.check(
            cluster.parameters.watermarkKind.isStored()
                ? findings.stream()
                    .anyMatch(
                        finding ->
                            finding.hasUnknownKeys() || finding.positionsByKey().containsKey(key))
                : caughtUpReplyCount == 0,
            () -> "key=%d, %s".formatted(key, lastReply));
      }
    }
  }

  @Override
  public void recordClockSkew() {}

  @Override
  public void advanceClocks() {
    lastOutageMillis = cluster.isAuditable() ? lastOutageMillis : cluster.scheduler.getMillis();
  }

  @Override
  public void observeRound(RoundOutcome outcome) {
    lastRoundMillis = Math.max(lastRoundMillis, outcome.read().millis());
    for (int key = 0; key < source.getKeyCount(); key++) {
      Content content = new Content(key, outcome.read().rows().get(key).values());
      Invariant.P1_VERIFIED_POSITION_IS_CORRECT.check(
          isCorrectThrough(content, outcome.verifiedPosition()),
          () -> "key=%d, verifiedPosition=%d".formatted(content.key, outcome.verifiedPosition()));
    }
    outcome
        .table()
        .membersByKey()
        .forEach((key, member) -> checkMember(outcome, new Owned(key, member.position())));
  }

  @Override
  public void observeTable(TableContent table) {}

  @Override
  public void observeSourceAgentStart() {}

  @Override
  public void observeSnapshot(long position) {}

  @Override
  public void observeCommit(List<CommittedFinding> committed, Set<Long> mergedIds) {
    cluster.scheduler.trace(() -> "findings " + committed);
    Invariant.P2_LAG_IS_NOT_MISSING.check(hasDataFault || committed.isEmpty(), committed::toString);
    for (CommittedFinding finding : findings) {
      finding
          .positionsByKey()
          .forEach(
              (key, position) -> {
                if (committed.stream()
                    .noneMatch(
                        later ->
                            later.hasUnknownKeys() || later.positionsByKey().containsKey(key))) {
                  checkRepair(new Owned(key, position));
                }
              });
    }
    findings = committed;
    committed.forEach(finding -> findingIds.add(finding.id()));
  }

  @Override
  public void observeLocalVerdict(Verdict verdict, boolean isLeader) {
    VerdictChecker.checkStatus(verdict);
  }

  @Override
  public void observeReply(Verdict verdict, long requestMillis) {
    lastReply = verdict;
    caughtUpReplyCount = verdict.status() == Status.CAUGHT_UP ? caughtUpReplyCount + 1 : 0;
    for (Finding finding : verdict.findings()) {
      Cause cause = finding.group().findCause();
      long position = finding.group().fromPosition();
      Invariant.P2_FINDING_NAMES_TRUE_POSITION.check(
          cause == null
              || source.listEntriesAbove(position - 1).stream()
                  .anyMatch(entry -> entry.position() == position && isCauseOf(entry, cause)),
          finding::toString);
    }
  }

  private void checkMember(RoundOutcome outcome, Owned gap) {
    if (changeCountsByGap.putIfAbsent(gap, copy.countChangesBefore(outcome.read().millis()))
        != null) {
      return;
    }
    Invariant.P2_LAG_IS_NOT_MISSING.check(
        hasDataFault
            && (!cluster.parameters.watermarkKind.isStored()
                || gap.position <= outcome.watermark()),
        () -> "%s, watermark=%d".formatted(gap, outcome.watermark()));
    List<Integer> record = outcome.read().rows().get(gap.key).values();
    Invariant.P2_FINDING_NAMES_INCORRECT_KEY.check(
        !oracle.isCorrectThrough(gap.key, record, gap.position, outcome.head()), gap::toString);
  }

  private void checkRepair(Owned gap) {
    Invariant.P4_REPAIRED_MEANS_CORRECT.check(
        copy.listRecordsSince(gap.key, changeCountsByGap.getOrDefault(gap, 0)).stream()
            .anyMatch(record -> isCorrectThrough(new Content(gap.key, record), gap.position)),
        gap::toString);
  }

  private boolean isCorrectThrough(Content content, long position) {
    if (position <= provenPositions.getOrDefault(content, Positions.NONE)) {
      return true;
    }
    boolean isCorrect =
        oracle.isCorrectThrough(content.key, content.record, position, Positions.MAX);
    if (isCorrect) {
      provenPositions.put(content, position);
    }
    return isCorrect;
  }

  private boolean isCauseOf(JoinSource.Entry entry, Cause cause) {
    Map<String, Integer> before = entry.before().findRow(entry.id());
    Map<String, Integer> after = entry.row();
    return cause.table().equals(entry.id().table())
        && cause.key().equals(new String(Keys.encodeKey(entry.id().id()), UTF_8))
        && switch (cause.change()) {
          case INSERT -> before == null && after != null;
          case UPDATE -> before != null && after != null;
          case DELETE -> after == null;
          case INCREMENT -> isInCountedGroupUnlike(cause.table(), after, before);
          case DECREMENT -> isInCountedGroupUnlike(cause.table(), before, after);
        };
  }

  private boolean isInCountedGroupUnlike(
      String table, @Nullable Map<String, Integer> row, @Nullable Map<String, Integer> other) {
    return row != null
        && source.getView().getTree().nodes().stream()
            .filter(node -> node.kind() == JoinNode.Kind.COUNT && node.table().equals(table))
            .map(node -> node.columns().getFirst())
            .anyMatch(
                column -> other == null || !Objects.equals(row.get(column), other.get(column)));
  }
}
