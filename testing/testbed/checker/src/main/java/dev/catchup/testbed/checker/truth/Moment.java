package dev.catchup.testbed.checker.truth;

/** An instant that is known only to lie between two values of the monotonic clock. */
public record Moment(long earliest, long latest) {
  public static final Moment NEVER = new Moment(Limits.NEVER, Limits.NEVER);
}
