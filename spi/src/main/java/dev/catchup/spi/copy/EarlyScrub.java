package dev.catchup.spi.copy;

/** A {@link Scrub} whose first pass can run beside the reader's first poll. */
public interface EarlyScrub extends Scrub {
  /** Returns whether the reader's checkpoint has told it what a pass must verify. */
  boolean canScrubBeforePoll();
}
