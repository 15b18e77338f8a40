package dev.catchup.testbed.ports;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Reserves TCP ports, also while their servers are down. A reservation is a UDP socket on the same
 * port number: concurrent processes see it, and the kernel releases it when this process exits.
 */
public final class PortReservations implements AutoCloseable {
  private final List<DatagramSocket> sockets = new ArrayList<>();

  /** Returns false if the port of {@code address} is reserved or in use. */
  public boolean tryReservePort(InetSocketAddress address) throws IOException {
    try (ServerSocket probe = new ServerSocket()) {
      // The reservation comes first, or the probe could take the port from its owner's restart.
      sockets.add(new DatagramSocket(address));
      probe.bind(address);
      return true;
    } catch (BindException e) {
      return false;
    }
  }

  @Override
  public void close() {
    sockets.forEach(DatagramSocket::close);
  }
}
