package dev.catchup.core.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one audit round established for one view-shard.
 *
 * @param problem what prevents a healthy status even without a gap; a finding takes precedence
 */
public record AuditResult(
    Round round, Progress progress, GapSummary gaps, @Nullable Problem problem) {
  public AuditResult withHeadTime(long timeMillis) {
    return timeMillis == progress.headTimeMillis()
        ? this
        : new AuditResult(round, progress.withHeadTime(timeMillis), gaps, problem);
  }

  public AuditResult withMovedKeys(List<MovedKeys> movedKeys) {
    return movedKeys.equals(gaps.movedKeys())
        ? this
        : new AuditResult(round, progress, gaps.withMovedKeys(movedKeys), problem);
  }
}
