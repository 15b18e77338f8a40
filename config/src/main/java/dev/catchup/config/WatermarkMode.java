package dev.catchup.config;

/** What the watermark of a view promises about the entries below it. */
public enum WatermarkMode {
  /** The highest applied position; entries below it may still be in flight. */
  MAX_APPLIED,
  /** No entry at or below the watermark is in flight. */
  CONTIGUOUS,
  /** As {@link #MAX_APPLIED}, and a copy without a watermark claims the one that is inferred. */
  INFERRED
}
