package dev.catchup.spi.copy;

/** A capability of a {@link Copy} that can tell from a {@link WatermarkSource} who writes it. */
public interface WatermarkSourceAware {
  /** Returns this copy, given that its watermarks come from {@code source}. */
  Copy withWatermarkSource(WatermarkSource source);
}
