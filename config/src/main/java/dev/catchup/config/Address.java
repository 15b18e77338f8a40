package dev.catchup.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An unresolved TCP address.
 *
 * @param host a host name or an IP address; an IPv6 address has no brackets
 */
public record Address(String host, int port) {
  private static final Pattern HOST_AND_PORT =
      Pattern.compile("(?:([\\w.-]+)|\\[([\\p{XDigit}:.]+)]):(\\d{1,5})");
  private static final int MAX_PORT = 65_535;

  /** Parses {@code host:port} or {@code [ipv6]:port}. */
  public static Address parse(String text) {
    Matcher matcher = HOST_AND_PORT.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected host:port, such as 127.0.0.1:7430, but found '" + text + "'");
    }
    int port = Integer.parseInt(matcher.group(3));
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "expected a port from 1 to " + MAX_PORT + ", but found " + port);
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return new Address(host.toLowerCase(Locale.ROOT), port);
  }

  /** Accepts {@code localhost} and loopback literals. Resolves no name, as DNS is not trusted. */
  public static boolean isLoopbackHost(String host) {
    try {
      return host.equalsIgnoreCase("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** Resolves the host on every call. */
  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  /** Returns the form that {@link #parse} accepts. */
  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
