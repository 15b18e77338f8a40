package dev.catchup.testbed.runner.network;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;

/** A listener of a node. The ports differ if a {@link TcpProxy} is in front of it. */
public record Endpoint(String host, int listenPort, int advertisedPort) {
  /** Creates an endpoint on the loopback interface. */
  public Endpoint(int listenPort, int advertisedPort) {
    this(PortAllocator.HOST, listenPort, advertisedPort);
  }

  /** Returns the wildcard address unless {@code host} is loopback, since it may be behind NAT. */
  public String getListenHost() {
    return host.equals(PortAllocator.HOST) ? host : "0.0.0.0";
  }

  public boolean isProxied() {
    return listenPort != advertisedPort;
  }

  public String getListenAddress() {
    return getListenHost() + ":" + listenPort;
  }

  public String getAdvertisedAddress() {
    return host + ":" + advertisedPort;
  }

  /** Returns the base URL of an HTTP listener, which bypasses its proxy. */
  public URI getHttpUrl() {
    return getUrl("http");
  }

  public URI getUrl(String scheme) {
    return URI.create(scheme + "://" + host + ":" + listenPort);
  }

  public boolean isListening() {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(host, listenPort), 1_000);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
