package dev.catchup.connector.support;

/**
 * By how much a server's wall clock is ahead of this host's. A source agent dates the entries that
 * it did not see arrive by their commit times, so those must be on its own clock.
 */
public record ClockLead(long millis) {
  public static final ClockLead NONE = new ClockLead(0);

  /**
   * Returns the lead that is certain, if the server has read its clock between {@code startMillis}
   * and now.
   */
  public static ClockLead measureLead(long serverMillis, long startMillis) {
    long endMillis = Math.max(startMillis, System.currentTimeMillis());
    return new ClockLead(serverMillis - Math.clamp(serverMillis, startMillis, endMillis));
  }

  /** Returns what this host's clock showed when the server's showed {@code serverMillis}. */
  public long convertTime(long serverMillis) {
    return serverMillis - millis;
  }
}
