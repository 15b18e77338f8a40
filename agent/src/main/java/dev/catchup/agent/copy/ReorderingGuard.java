package dev.catchup.agent.copy;

import dev.catchup.config.ViewConfig;
import dev.catchup.config.WatermarkMode;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Suspends the audit of a store that may hide a write below a claimed inferred watermark until its
 * gap would be confirmed.
 */
final class ReorderingGuard {
  private static final Problem PROBLEM =
      new Problem(
          Reason.CONFIGURATION_MISMATCH,
          "the store shows writes out of order for longer than the view allows; add a"
              + " watermark_source, or raise gap_timeout above the"
              + " store's refresh interval");

  private volatile Duration toleratedWindow = Duration.ZERO;
  private volatile boolean isInferenceClaimed;
  private volatile @Nullable Failure failure;

  void applySettings(ViewConfig view, Duration roundInterval) {
    // A write that has become visible still has to be read and evaluated.
    toleratedWindow = view.gapTimeout().minus(roundInterval.multipliedBy(2));
    isInferenceClaimed = view.watermark() == WatermarkMode.INFERRED;
  }

  void recordWindow(Duration window) {
    failure =
        isInferenceClaimed && window.isPositive() && window.compareTo(toleratedWindow) > 0
            ? Failure.continueFailure(failure, PROBLEM, System.nanoTime())
            : null;
  }

  @Nullable Failure getFailure() {
    return failure;
  }
}
