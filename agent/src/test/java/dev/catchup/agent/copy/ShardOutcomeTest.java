package dev.catchup.agent.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.support.Environment;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapKey;
import dev.catchup.core.report.GapKind;
import dev.catchup.core.report.KnownGaps;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ShardOutcomeTest implements Environment {
  private static final KnownGaps MONITOR_GAPS = new KnownGaps("history", List.of(), 7, 7);

  private final ShardOutcome outcome = new ShardOutcome("view", 0, this);
  private long nowNanos;

  @Test
  void sendsGapsOnceThatAMonitorDeliversAfterTheFirstResult() {
    recordResult();
    outcome.acceptKnownGaps(MONITOR_GAPS);

    assertThat(outcome.getKnownGaps(false)).isEqualTo(MONITOR_GAPS);
    recordResult();
    assertThat(outcome.getKnownGaps(false)).isNull();
  }

  @Test
  void handsOverItsOwnGapsTogetherWithThoseOfAMonitor() {
    recordResult(true, List.of(createGap(1)));
    outcome.acceptKnownGaps(new KnownGaps("history", List.of(createGap(2)), 0, 0));

    assertThat(outcome.getKnownGaps(true).gaps()).containsExactly(createGap(2), createGap(1));
  }

  @Test
  void ignoresGapsOfAMonitorThatReturnsMuchLater() {
    recordResult();
    nowNanos += Duration.ofMinutes(1).toNanos();

    outcome.acceptKnownGaps(MONITOR_GAPS);

    assertThat(outcome.getKnownGaps(false)).isNull();
  }

  @Test
  void passesTheAppliedPositionToTheNextSourceAgent() {
    recordResult();

    assertThat(outcome.getKnownGaps(true)).isEqualTo(new KnownGaps("history", List.of(), 0, 0));
  }

  @Test
  void handsOverGapsOfTheLastCompleteAndTheLatestIncompleteResult() {
    recordResult(true, List.of(createGap(1)));
    recordResult(false, List.of(createGap(2)));
    recordResult(false, List.of(createGap(3)));

    assertThat(outcome.getKnownGaps(true).gaps())
        .containsExactly(createGap(1).withAge(2_000), createGap(3));
  }

  @Test
  void handsOverRestoredGapsUntilAResultIsComplete() {
    outcome.restoreGaps(new KnownGaps("history", List.of(createGap(1)), Positions.NONE, 0));
    outcome.acceptKnownGaps(new KnownGaps("history", List.of(createGap(2)), 0, 0));

    assertThat(outcome.getKnownGaps(true).gaps()).containsExactly(createGap(1), createGap(2));
    recordResult();
    assertThat(outcome.getKnownGaps(true).gaps()).isEmpty();
    assertThat(outcome.findLastingGaps()).isEmpty();
  }

  @Override
  public long readNanos() {
    return nowNanos;
  }

  @Override
  public long readWallMillis() {
    return 0;
  }

  @Override
  public long generateId() {
    return 0;
  }

  private static GapGroup createGap(long position) {
    GapKey key =
        new GapKey(new KeyId(0, position), null, GapKind.ABSENT, position, Positions.NONE, 0);
    return new GapGroup(0, GapKind.ABSENT, position, position, 1, position - 1, 0, false, key);
  }

  private void recordResult() {
    recordResult(true, List.of());
  }

  private void recordResult(boolean isComplete, List<GapGroup> gaps) {
    nowNanos += Duration.ofSeconds(1).toNanos();
    outcome.recordResult(
        new AuditResult(
            "history", 0, 0, 0, 0, 0, 0, isComplete, false, Set.of(), true, 1, 1, gaps, 0, null),
        new ReadTime(nowNanos, OptionalLong.empty()),
        "source-0");
  }
}
