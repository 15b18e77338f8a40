package dev.catchup.connector.postgresql.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Properties;
import javax.net.SocketFactory;
import org.postgresql.PGProperty;
import org.postgresql.util.PSQLException;

/**
 * Sets the receive buffer of a feed before the driver connects. A WAL sender that waits for its
 * socket then decodes half of that window at a time, and writers wait behind it no longer. The
 * driver's own setting comes after the handshake, which has announced 64 KiB. See
 * journal/postgresql-backlog.md.
 */
public final class FeedSocketFactory extends SocketFactory {
  private static final int MIN_BUFFER_BYTE_COUNT = 8 << 10;
  private static final int MAX_BUFFER_BYTE_COUNT = 64 << 10;

  /** About the most that a WAL sender decodes of small transactions. */
  private static final long BYTES_PER_SECOND = 64 << 20;

  private final int bufferByteCount;

  /** The driver calls this with the properties of the connection. */
  public FeedSocketFactory(Properties properties) throws PSQLException {
    bufferByteCount = PGProperty.RECEIVE_BUFFER_SIZE.getInt(properties);
  }

  /** Returns the smallest buffer that does not slow a feed which is read without pauses. */
  static int computeBufferByteCount(Duration roundTrip) {
    return Math.clamp(
        (long) (BYTES_PER_SECOND / 1e9 * roundTrip.toNanos()),
        MIN_BUFFER_BYTE_COUNT,
        MAX_BUFFER_BYTE_COUNT);
  }

  @Override
  public Socket createSocket() throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(bufferByteCount);
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw createConnectedSocketException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw createConnectedSocketException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw createConnectedSocketException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw createConnectedSocketException();
  }

  private static UnsupportedOperationException createConnectedSocketException() {
    return new UnsupportedOperationException("the driver connects each socket itself");
  }
}
