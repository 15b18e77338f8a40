package dev.catchup.testbed.runner.network;

import java.io.IOException;
import java.net.Socket;

/** A listener of a node. The ports differ if a {@link TcpProxy} is in front of it. */
public record Endpoint(int listenPort, int advertisedPort) {
  public boolean isProxied() {
    return listenPort != advertisedPort;
  }

  public String getListenAddress() {
    return PortAllocator.HOST + ":" + listenPort;
  }

  public String getAdvertisedAddress() {
    return PortAllocator.HOST + ":" + advertisedPort;
  }

  public boolean isListening() {
    try (Socket socket = new Socket()) {
      socket.connect(PortAllocator.createAddress(listenPort), 1_000);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
