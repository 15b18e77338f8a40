package dev.catchup.connector.mysql.source;

import dev.catchup.connector.mysql.binlog.GtidSet;
import dev.catchup.connector.mysql.server.HostSelector;
import dev.catchup.connector.mysql.server.ServerOptions;
import java.io.IOException;
import java.time.Duration;

/**
 * Reads the position of the one writable host over new connections. A reader notices a second
 * writer, or an address that has moved, only after some seconds. Thread-safe.
 */
final class PrimaryProbe {
  /** Until then, a verdict may still rest on a former primary with a higher position. */
  private static final long SETTLING_NANOS = Duration.ofSeconds(2).toNanos();

  private final ServerOptions server;
  private volatile long failureNanos = System.nanoTime() - SETTLING_NANOS;

  PrimaryProbe(ServerOptions server) {
    this.server = server;
  }

  long readPosition() throws IOException {
    long position;
    try (HostSelector hosts = new HostSelector(server, true)) {
      position = GtidSet.parse(hosts.readExecutedGtids()).countGtids();
    } catch (IOException e) {
      failureNanos = System.nanoTime();
      throw e;
    }
    if (System.nanoTime() - failureNanos < SETTLING_NANOS) {
      throw new IOException("the primary of %s may just have changed".formatted(server));
    }
    return position;
  }
}
