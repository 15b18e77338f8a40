package dev.catchup.connector.postgresql.table;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a read of a table that fails repeatedly, as on a damaged page, from loading the server. */
public final class SnapshotBackoff {
  private static final int DELAY_FACTOR = 4;
  private static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private long retryNanos;
  private @Nullable IOException failure;

  /** Returns the last failure until its delay has passed. */
  public synchronized Optional<IOException> findFailure() {
    return Optional.ofNullable(failure).filter(_ -> System.nanoTime() - retryNanos < 0);
  }

  /** Returns {@code cause}, which ended a read that began at {@code startNanos}. */
  public synchronized IOException recordFailure(long startNanos, IOException cause) {
    long nowNanos = System.nanoTime();
    retryNanos =
        nowNanos
            + Math.clamp(DELAY_FACTOR * (nowNanos - startNanos), MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    failure = cause;
    return cause;
  }
}
