package dev.catchup.connector.contract;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Chooses the ports of the servers that a connector's tests start. */
public final class LoopbackPorts {
  /** Lies below the ephemeral range, where a connection could take a port before it is bound. */
  private static final int FIRST_PORT = 2_000;

  private static final int PORT_COUNT = 5_000;
  private static final AtomicInteger NEXT_INDEX =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(PORT_COUNT));

  private LoopbackPorts() {}

  public static int findFreePort() throws IOException {
    for (int attempt = 1; ; attempt++) {
      int port = FIRST_PORT + NEXT_INDEX.getAndIncrement() % PORT_COUNT;
      try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (BindException e) {
        if (attempt == PORT_COUNT) {
          throw e;
        }
      }
    }
  }
}
