package dev.catchup.testbed.common.scenario;

/** What an applier's watermark claims. */
public enum WatermarkMode implements Named {
  /** Every entry at or below the watermark has been applied. */
  CONTIGUOUS,
  /** The watermark is the highest position that any worker has applied. */
  MAX_APPLIED
}
