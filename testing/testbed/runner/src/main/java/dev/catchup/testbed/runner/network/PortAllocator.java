package dev.catchup.testbed.runner.network;

import dev.catchup.testbed.ports.PortReservations;
import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * Reserves TCP ports below Linux's ephemeral range, so that no outgoing connection takes the port
 * of a node that is down.
 */
public final class PortAllocator implements AutoCloseable {
  public static final String HOST = "127.0.0.1";
  private static final int FIRST_PORT = 20_000;
  private static final int END_PORT = 32_768;

  private final PortReservations reservations = new PortReservations();
  private int nextPort = FIRST_PORT;

  public static InetSocketAddress createAddress(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
  }

  public int allocatePort() throws IOException {
    while (nextPort < END_PORT) {
      int port = nextPort++;
      if (reservations.tryReservePort(createAddress(port))) {
        return port;
      }
    }
    throw new TestbedException("No free port from " + FIRST_PORT + " to " + (END_PORT - 1));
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
