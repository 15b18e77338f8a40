package dev.catchup.testbed.common.copyhost;

import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Duration;
import java.util.Locale;

/** How one view applies the source log. */
public record ApplierSettings(
    int workers, WatermarkMode watermark, boolean coalesce, Duration watermarkInterval) {
  public static final ApplierSettings DEFAULT =
      new ApplierSettings(4, WatermarkMode.CONTIGUOUS, false, Duration.ofSeconds(1));

  /** What the published watermark claims. */
  public enum WatermarkMode {
    /** Every entry at or below it is applied. */
    CONTIGUOUS,
    /** It is the highest position that any worker has applied. */
    MAX_APPLIED;

    @JsonValue
    public String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public ApplierSettings {
    if (workers < 1 || !watermarkInterval.isPositive()) {
      throw new IllegalArgumentException(
          "workers and watermark_interval must be positive: workers=%d, watermark_interval=%s"
              .formatted(workers, watermarkInterval));
    }
  }
}
