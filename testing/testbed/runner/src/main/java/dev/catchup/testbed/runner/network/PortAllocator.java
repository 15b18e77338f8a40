package dev.catchup.testbed.runner.network;

import dev.catchup.testbed.ports.EphemeralPorts;
import dev.catchup.testbed.ports.PortReservations;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.PrimitiveIterator;

/**
 * Reserves TCP ports outside the machine's ephemeral range, so that no outgoing connection takes
 * the port of a node that is down.
 */
public final class PortAllocator implements AutoCloseable {
  public static final String HOST = "127.0.0.1";
  private static final int FIRST_PORT = 20_000;

  private final PortReservations reservations = new PortReservations();
  private final EphemeralPorts ephemeralPorts = EphemeralPorts.readRange();
  private final PrimitiveIterator.OfInt ports =
      ephemeralPorts.streamOtherPorts(FIRST_PORT).iterator();

  public static InetSocketAddress createAddress(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
  }

  public int allocatePort() throws IOException {
    while (ports.hasNext()) {
      int port = ports.nextInt();
      if (reservations.tryReservePort(createAddress(port))) {
        return port;
      }
    }
    throw new TestbedException(
        "No port is free outside the ephemeral range of %d to %d"
            .formatted(ephemeralPorts.firstPort(), ephemeralPorts.lastPort()));
  }

  public int reservePort(int port) throws IOException {
    if (!reservations.tryReservePort(createAddress(port))) {
      throw new TestbedException(
          "Port " + port + " on " + HOST + " is in use; stop the process that holds it");
    }
    return port;
  }

  @Override
  public void close() {
    reservations.close();
  }
}
