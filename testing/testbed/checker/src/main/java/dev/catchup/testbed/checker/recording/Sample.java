package dev.catchup.testbed.checker.recording;

/** A verdict, and the request that returned it. */
public record Sample(Exchange exchange, Verdict verdict) {
  public Status getStatus() {
    return verdict.outcome().status();
  }

  public boolean hasEvidence() {
    return verdict.ageNanos() != Verdict.NONE;
  }

  /** Returns the earliest time at which the evidence may have been read; needs hasEvidence. */
  public long getWindowStart() {
    return exchange.sendTime() - verdict.ageNanos();
  }

  /** Returns the latest time at which the evidence may have been read. */
  public long getWindowEnd() {
    return exchange.replyTime();
  }
}
