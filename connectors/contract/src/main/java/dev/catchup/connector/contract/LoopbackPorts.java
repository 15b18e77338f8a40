package dev.catchup.connector.contract;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/** Chooses the ports of the servers that a connector's tests start. */
public final class LoopbackPorts {
  private LoopbackPorts() {}

  public static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
