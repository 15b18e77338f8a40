package dev.catchup.config;

/** What the watermark of a view promises about the entries below it. */
public enum WatermarkMode {
  /** The highest applied position; entries below it may still be in flight. */
  MAX_APPLIED,
  /** No entry at or below the watermark is in flight. */
  CONTIGUOUS
}
