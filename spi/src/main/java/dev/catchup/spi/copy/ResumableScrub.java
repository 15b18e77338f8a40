package dev.catchup.spi.copy;

/**
 * A {@link Scrub} with checks that span many passes. The agent keeps their progress across its own
 * restarts and those of the reader.
 */
public interface ResumableScrub extends Scrub {
  /**
   * Returns the empty string if there is nothing to keep. Called after each poll, so it is fast.
   */
  String getScrubProgress();

  /** Takes an earlier result of {@link #getScrubProgress}, before the first poll and step. */
  void restoreScrubProgress(String progress);
}
