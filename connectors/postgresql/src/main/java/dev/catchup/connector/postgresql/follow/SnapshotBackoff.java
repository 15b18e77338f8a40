package dev.catchup.connector.postgresql.follow;

import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;

/** Keeps a snapshot that fails repeatedly, as on a damaged page, from loading the server. */
public final class SnapshotBackoff {
  private static final int DELAY_FACTOR = 4;
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private long retryNanos = System.nanoTime();
  private String failureMessage = "";

  /** Repeats the last failure until its delay has passed. */
  public synchronized void checkDelay() throws IOException {
    if (System.nanoTime() - retryNanos < 0) {
      throw new IOException(failureMessage);
    }
  }

  public synchronized void recordFailure(long startNanos, SQLException cause) {
    long nowNanos = System.nanoTime();
    retryNanos = nowNanos + Math.min(MAX_DELAY_NANOS, DELAY_FACTOR * (nowNanos - startNanos));
    failureMessage = String.valueOf(cause.getMessage());
  }
}
