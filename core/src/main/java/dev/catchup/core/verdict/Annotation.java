package dev.catchup.core.verdict;

/**
 * What is recorded about a finding besides its evidence. It has no effect on any verdict. Times are
 * of the leader's wall clock, and are -1 if the event has not happened.
 *
 * @param grewAtMillis when the finding's record count last rose
 * @param note of the last acknowledgement
 */
public record Annotation(long grewAtMillis, long acknowledgedAtMillis, String note) {
  public static final Annotation EMPTY = new Annotation(-1, -1, "");
}
