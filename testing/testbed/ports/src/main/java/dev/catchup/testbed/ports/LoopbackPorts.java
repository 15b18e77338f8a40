package dev.catchup.testbed.ports;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;

/** Chooses the ports of the servers that tests and benchmarks start. Thread-safe. */
public final class LoopbackPorts {
  private static final int FIRST_PORT = 10_000;

  private static final int PORT_COUNT = 9_000;
  private static final PortReservations RESERVATIONS = new PortReservations();

  private LoopbackPorts() {}

  /** Returns a port that stays reserved until this process exits. */
  public static synchronized int findFreePort() {
    EphemeralPorts ephemeralPorts = EphemeralPorts.readRange();
    int startPort = FIRST_PORT + ThreadLocalRandom.current().nextInt(PORT_COUNT);
    // `catchup init` gives a monitor the following port too.
    for (int port :
        ephemeralPorts
            .streamOtherPorts(startPort)
            .filter(port -> port % 2 == 0 && !ephemeralPorts.containsPort(port + 1))
            .toArray()) {
      try {
        if (RESERVATIONS.tryReservePort(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port))) {
          return port;
        }
      } catch (IOException e) {
        throw new UncheckedIOException("cannot reserve port " + port, e);
      }
    }
    throw new IllegalStateException("no port is free outside " + ephemeralPorts);
  }
}
