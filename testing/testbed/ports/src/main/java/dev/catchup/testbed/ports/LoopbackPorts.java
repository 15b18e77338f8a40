package dev.catchup.testbed.ports;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;

/** Chooses the ports of the servers that tests and benchmarks start. Thread-safe. */
public final class LoopbackPorts {
  /** Lies below the ephemeral range, where a connection could take a port before it is bound. */
  private static final int FIRST_PORT = 10_000;

  private static final int PORT_COUNT = 5_000;
  private static final PortReservations RESERVATIONS = new PortReservations();

  private LoopbackPorts() {}

  /** Returns a port that stays reserved until this process exits. */
  public static synchronized int findFreePort() {
    int firstIndex = ThreadLocalRandom.current().nextInt(PORT_COUNT);
    for (int index = firstIndex; index < firstIndex + PORT_COUNT; index++) {
      // `catchup init` gives a monitor the following port too.
      int port = FIRST_PORT + 2 * (index % PORT_COUNT);
      try {
        if (RESERVATIONS.tryReservePort(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port))) {
          return port;
        }
      } catch (IOException e) {
        throw new UncheckedIOException("cannot reserve port " + port, e);
      }
    }
    throw new IllegalStateException(
        "none of " + PORT_COUNT + " ports from " + FIRST_PORT + " is free");
  }
}
