package dev.catchup.testbed.common.scenario;

import java.time.Duration;

/** How the applier of one view consumes the source log. */
public record ApplierSettings(
    int workerCount, WatermarkMode watermark, boolean coalesce, Duration watermarkInterval) {
  public static final ApplierSettings DEFAULT =
      new ApplierSettings(4, WatermarkMode.CONTIGUOUS, false, Duration.ofSeconds(1));
}
