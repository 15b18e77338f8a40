package dev.catchup.testbed.ports;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** The ports of outgoing connections, any of which can take the port of a server that is down. */
public record EphemeralPorts(int firstPort, int lastPort) {
  private static final Path RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int FIRST_UNPRIVILEGED_PORT = 1024;
  private static final int END_PORT = 65_536;

  public static EphemeralPorts readRange() {
    try {
      String[] ports = Files.readAllLines(RANGE_FILE).getFirst().split("\\s+", -1);
      return new EphemeralPorts(Integer.parseInt(ports[0]), Integer.parseInt(ports[1]));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + RANGE_FILE, e);
    }
  }

  public boolean containsPort(int port) {
    return firstPort <= port && port <= lastPort;
  }

  /** Returns the unprivileged ports outside the range: from {@code startPort} on, then the rest. */
  public IntStream streamOtherPorts(int startPort) {
    return IntStream.concat(
            IntStream.range(startPort, END_PORT),
            IntStream.range(FIRST_UNPRIVILEGED_PORT, startPort))
        .filter(port -> !containsPort(port));
  }
}
