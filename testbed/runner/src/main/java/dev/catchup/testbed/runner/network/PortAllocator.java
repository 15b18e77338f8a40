package dev.catchup.testbed.runner.network;

import dev.catchup.testbed.runner.support.TestbedException;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Reserves TCP ports below Linux's ephemeral range, so that no outgoing connection takes the port
 * of a node that is down. The reservation is a UDP socket on the same port number: concurrent
 * testbeds see it, and the kernel releases it when the runner exits.
 */
public final class PortAllocator implements AutoCloseable {
  public static final String HOST = "127.0.0.1";
  private static final int FIRST_PORT = 20_000;
  private static final int END_PORT = 32_768;

  private final List<DatagramSocket> reservations = new ArrayList<>();
  private int nextPort = FIRST_PORT;

  public static InetSocketAddress createAddress(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
  }

  public int allocatePort() throws IOException {
    while (nextPort < END_PORT) {
      int port = nextPort++;
      if (tryReservePort(port)) {
        return port;
      }
    }
    throw new TestbedException("No free port from " + FIRST_PORT + " to " + (END_PORT - 1));
  }

  public int reservePort(int port) throws IOException {
    if (!tryReservePort(port)) {
      throw new TestbedException(
          "Port " + port + " on " + HOST + " is in use; stop the process that holds it");
    }
    return port;
  }

  private boolean tryReservePort(int port) throws IOException {
    try (ServerSocket probe = new ServerSocket()) {
      // The reservation comes first, or the probe could take the port from its owner's restart.
      DatagramSocket reservation = new DatagramSocket(createAddress(port));
      reservations.add(reservation);
      probe.bind(createAddress(port));
      return true;
    } catch (BindException e) {
      return false;
    }
  }

  @Override
  public void close() {
    reservations.forEach(DatagramSocket::close);
  }
}
