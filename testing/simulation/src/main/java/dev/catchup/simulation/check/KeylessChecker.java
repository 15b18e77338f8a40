package dev.catchup.simulation.check;

import dev.catchup.core.verdict.Status;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.simulation.fault.FaultListener;
import dev.catchup.simulation.node.Cluster;
import dev.catchup.simulation.node.ClusterObserver;
import dev.catchup.simulation.node.CommittedFinding;
import dev.catchup.simulation.node.RoundOutcome;
import dev.catchup.simulation.node.TableContent;
import dev.catchup.simulation.store.KeylessCopy;
import dev.catchup.spi.Positions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Holds what agents and monitors say of a {@link KeylessCopy} against its one fault. */
public final class KeylessChecker implements ClusterObserver, FaultListener {
  private final Cluster cluster;
  private final KeylessCopy copy;
  private final Set<Long> findingIds = new HashSet<>();
  private List<CommittedFinding> findings = List.of();

  /** The subscriber's position at the fault. */
  private long damagePosition = Positions.MAX;

  private long lastOutageMillis;
  private long lastRoundMillis = -1;
  private int caughtUpReplyCount;
  private @Nullable Verdict lastReply;

  public KeylessChecker(Cluster cluster, KeylessCopy copy) {
    this.cluster = cluster;
    this.copy = copy;
  }

  /** Until this call, any finding is a false one. */
  public void recordDamage() {
    damagePosition = copy.getWatermark();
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

  /** Damage can heal, but never return, so any that remains has lasted since the fault. */
  public void checkLastingDamage() {
    Invariant.P2_GAP_IS_REPORTED_IN_TIME.check(
        copy.listDamagedValues().isEmpty() || !findings.isEmpty(), this::describeState);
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
    boolean isDamaged = !outcome.read().missingKeys().isEmpty();
    long watermark = outcome.read().watermark();
    long snapshotPosition = outcome.bounds().snapshotPosition();
    long maxPosition = isDamaged ? damagePosition : watermark;
    Invariant.P1_VERIFIED_POSITION_IS_CORRECT.check(
        outcome.verifiedPosition() <= maxPosition
            // Exception 6: behind a snapshot, every pending key may be back at an earlier value.
            || (watermark < snapshotPosition
                && outcome.verifiedPosition() >= snapshotPosition
                && copy.matchesEveryKey(outcome.read(), outcome.verifiedPosition())),
        () -> "verifiedPosition=%d, %s".formatted(outcome.verifiedPosition(), describeState()));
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
    Invariant.P2_LAG_IS_NOT_MISSING.check(
        damagePosition != Positions.MAX || committed.isEmpty(), committed::toString);
    Invariant.P4_REPAIRED_MEANS_CORRECT.check(
        findings.isEmpty() || !committed.isEmpty() || copy.listDamagedValues().isEmpty(),
        this::describeState);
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
  }

  private String describeState() {
    return "damagePosition=%d, damagedValues=%s, %s"
        .formatted(damagePosition, copy.listDamagedValues(), cluster.parameters);
  }
}
