package dev.catchup.agent.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.agent.support.Environment;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.KnownGaps;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ShardOutcomeTest implements Environment {
  private static final KnownGaps MONITOR_GAPS = new KnownGaps("history", List.of());

  private final ShardOutcome outcome = new ShardOutcome("view", 0, this);
  private long nowNanos;

  @Test
  void sendsGapsOnceThatAMonitorDeliversAfterTheFirstResult() {
    recordResult();
    outcome.acceptKnownGaps(MONITOR_GAPS);

    assertThat(outcome.getKnownGaps(false)).isEqualTo(MONITOR_GAPS);
    recordResult();
    assertThat(outcome.getKnownGaps(true)).isNull();
  }

  @Test
  void ignoresGapsOfAMonitorThatReturnsMuchLater() {
    recordResult();
    nowNanos += Duration.ofMinutes(1).toNanos();

    outcome.acceptKnownGaps(MONITOR_GAPS);

    assertThat(outcome.getKnownGaps(true)).isNull();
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

  private void recordResult() {
    nowNanos += Duration.ofSeconds(1).toNanos();
    outcome.recordResult(
        new AuditResult("history", 0, 0, 0, 0, 0, 0, true, 1, 1, List.of(), 0, null),
        new ReadTime(nowNanos, OptionalLong.empty()),
        "source-0");
  }
}
