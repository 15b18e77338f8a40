package dev.catchup.core.gap;

/** What the watermark of a copy promises about the entries at or below it. */
public enum WatermarkClaim {
  /** Each one is applied. */
  CONTIGUOUS,
  /** Each one is applied within {@code gap_timeout}. */
  MAX_APPLIED,
  /** Nothing: the watermark is inferred, and the operator has not made it a claim. */
  NONE
}
