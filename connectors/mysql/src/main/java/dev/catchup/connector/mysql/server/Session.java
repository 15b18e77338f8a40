package dev.catchup.connector.mysql.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.network.Authenticator;
import com.github.shyiko.mysql.binlog.network.ClientCapabilities;
import com.github.shyiko.mysql.binlog.network.ServerException;
import com.github.shyiko.mysql.binlog.network.protocol.GreetingPacket;
import com.github.shyiko.mysql.binlog.network.protocol.PacketChannel;
import com.github.shyiko.mysql.binlog.network.protocol.command.SSLRequestCommand;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import dev.catchup.connector.support.http.TrustedCertificates;
import dev.catchup.spi.ConfigurationMismatchException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * One connection, with the text protocol. A {@link ServerException} leaves it usable, and any other
 * failure closes it. Confined to one thread.
 */
public final class Session implements Closeable {
  /** Receives each value as the server stores it, without a conversion of its character set. */
  public interface RowConsumer {
    void acceptRow(byte[] @Nullable [] values);
  }

  public static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final int MAX_PACKET_LENGTH = 0xFFFFFF;
  private static final byte COM_QUIT = 1;
  private static final byte COM_QUERY = 3;
  private static final int MIN_VERSION = 80026;
  private static final Pattern VERSION = Pattern.compile("(\\d+)\\.(\\d+)\\.(\\d+)");
  private static final String SETUP =
      "SET NAMES utf8mb4, character_set_results = NULL, time_zone = '+00:00', autocommit = 1,"
          + " sql_mode = 'ALLOW_INVALID_DATES', sql_select_limit = 18446744073709551615,"
          + " lock_wait_timeout = 1, net_write_timeout = 3600, sql_quote_show_create = 1,"
          + " transaction_isolation = 'READ-COMMITTED',"
          // A page's query has a range for each label of an ENUM in the key, of up to 65,535.
          + " range_optimizer_max_mem_size = 67108864";

  private final HostAndPort host;
  private final int version;
  private final Socket socket;
  private final DataInputStream input;

  private Session(HostAndPort host, int version, Socket socket) throws IOException {
    this.host = host;
    this.version = version;
    this.socket = socket;
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 64 << 10));
  }

  public static Session openSession(ServerOptions options, HostAndPort host) throws IOException {
    Socket socket = new Socket();
    try {
      socket.connect(new InetSocketAddress(host.getHost(), host.getPort()), CONNECT_TIMEOUT_MILLIS);
      socket.setSoTimeout((int) READ_TIMEOUT.toMillis());
      socket.setTcpNoDelay(true);
      Session session = authenticateUser(options, host, socket);
      session.queryRows(SETUP);
      return session;
    } catch (ConfigurationMismatchException e) {
      socket.close();
      throw e;
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      socket.close();
      throw new IOException("cannot connect to MySQL at %s: %s".formatted(host, e.getMessage()), e);
    }
  }

  public static String quoteIdentifier(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  public static String quoteText(String text) {
    return "'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Reads a length-encoded integer. */
  public static long readPackedLong(ByteBuffer buffer) {
    int first = Byte.toUnsignedInt(buffer.get());
    return first < 0xFC ? first : readLittleEndian(buffer, first == 0xFE ? 8 : first - 0xFA);
  }

  public static long readLittleEndian(ByteBuffer buffer, int byteCount) {
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value |= Byte.toUnsignedLong(buffer.get()) << (8 * index);
    }
    return value;
  }

  public static byte[] readBytes(ByteBuffer buffer, long byteCount) {
    byte[] bytes = new byte[Objects.checkIndex(Math.toIntExact(byteCount), buffer.remaining() + 1)];
    buffer.get(bytes);
    return bytes;
  }

  public HostAndPort getHost() {
    return host;
  }

  /** Returns 80026 for 8.0.26. */
  public int getVersion() {
    return version;
  }

  public boolean isOpen() {
    return !socket.isClosed();
  }

  /** Executes a statement with a small result, in which NULL becomes the empty string. */
  public List<List<String>> queryRows(String sql) throws IOException {
    List<List<String>> rows = new ArrayList<>();
    streamRows(
        sql,
        values ->
            rows.add(
                Arrays.stream(values)
                    .map(value -> value == null ? "" : new String(value, UTF_8))
                    .toList()));
    return rows;
  }

  public void streamRows(String sql, RowConsumer consumer) throws IOException {
    List<RuntimeException> failures = new ArrayList<>();
    streamPackets(
        sql,
        (packet, columnCount) -> {
          byte[] @Nullable [] values = readValues(packet, columnCount);
          try {
            if (failures.isEmpty()) {
              consumer.acceptRow(values);
            }
          } catch (RuntimeException e) {
            // The rest of the result is read, since other tables share this session.
            failures.add(e);
          }
        });
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  /** Reads the next {@code columnCount} values of a row's packet. */
  public static byte[] @Nullable [] readValues(ByteBuffer packet, int columnCount) {
    byte[][] values = new byte[columnCount][];
    for (int index = 0; index < columnCount; index++) {
      if (packet.get(packet.position()) == (byte) 0xFB) {
        packet.get();
      } else {
        values[index] = readBytes(packet, readPackedLong(packet));
      }
    }
    return values;
  }

  /** Passes on the packet of each row, with the number of columns. */
  public void streamPackets(String sql, ObjIntConsumer<ByteBuffer> consumer) throws IOException {
    try {
      writeCommand(Bytes.concat(new byte[] {COM_QUERY}, sql.getBytes(UTF_8)));
      int columnCount = (int) readPackedLong(readPacket());
      if (columnCount == 0) {
        return;
      }
      // The column definitions, and the EOF packet after them.
      for (int index = 0; index <= columnCount; index++) {
        readPacket();
      }
      for (ByteBuffer packet = readPacket(); !isEndOfRows(packet); packet = readPacket()) {
        consumer.accept(packet, columnCount);
      }
    } catch (ServerException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      socket.close();
      throw e;
    }
  }

  public void writeCommand(byte[] body) throws IOException {
    if (body.length >= MAX_PACKET_LENGTH) {
      throw new IOException("a command of %d bytes exceeds one packet".formatted(body.length));
    }
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(4 + body.length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(body.length)
                .put(body)
                .array());
  }

  /** Joins the parts of a long packet, and throws for an error packet. */
  public ByteBuffer readPacket() throws IOException {
    List<byte[]> parts = new ArrayList<>(1);
    try {
      do {
        parts.add(new byte[Integer.reverseBytes(input.readInt()) & MAX_PACKET_LENGTH]);
        input.readFully(parts.getLast());
      } while (parts.getLast().length == MAX_PACKET_LENGTH);
    } catch (EOFException e) {
      throw new IOException("MySQL at %s closed the connection".formatted(host), e);
    }
    byte[] bytes =
        parts.size() == 1 ? parts.getFirst() : Bytes.concat(parts.toArray(byte[][]::new));
    ByteBuffer packet = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    if (bytes.length >= 9 && bytes[0] == (byte) 0xFF) {
      int code = Short.toUnsignedInt(packet.getShort(1));
      throw new ServerException(
          "MySQL at %s: error %d: %s"
              .formatted(host, code, new String(bytes, 9, bytes.length - 9, UTF_8)),
          code,
          new String(bytes, 4, 5, UTF_8));
    }
    return packet;
  }

  @Override
  public void close() {
    try (Socket _ = socket) {
      writeCommand(new byte[] {COM_QUIT});
    } catch (IOException _) {
      // The connection has already failed.
    }
  }

  private static boolean isEndOfRows(ByteBuffer packet) {
    return packet.get(0) == (byte) 0xFE && packet.limit() < 9;
  }

  private static Session authenticateUser(ServerOptions options, HostAndPort host, Socket socket)
      throws IOException, GeneralSecurityException {
    PacketChannel channel = new PacketChannel(socket);
    byte[] packet = channel.read();
    if (packet[0] == (byte) 0xFF) {
      throw new IOException(new String(packet, 3, packet.length - 3, UTF_8));
    }
    GreetingPacket greeting = new GreetingPacket(packet);
    int version = parseVersion(host, greeting.getServerVersion());
    Socket transport =
        options.requiresTls(host) ? startTls(options, host, socket, channel, greeting) : socket;
    new Authenticator(greeting, channel, null, options.user(), options.password()).authenticate();
    return new Session(host, version, transport);
  }

  private static Socket startTls(
      ServerOptions options,
      HostAndPort host,
      Socket socket,
      PacketChannel channel,
      GreetingPacket greeting)
      throws IOException, GeneralSecurityException {
    if ((greeting.getServerCapabilities() & ClientCapabilities.SSL) == 0) {
      throw new ConfigurationMismatchException(
          "MySQL at %s offers no TLS; enable it, or set the option tls to false".formatted(host));
    }
    SSLContext context =
        options.caFile().isPresent()
            ? TrustedCertificates.createSslContext(options.caFile().get())
            : SSLContext.getDefault();
    SSLRequestCommand request = new SSLRequestCommand();
    request.setCollation(greeting.getServerCollation());
    channel.write(request);
    SSLSocket secureSocket =
        (SSLSocket)
            context.getSocketFactory().createSocket(socket, host.getHost(), host.getPort(), true);
    SSLParameters parameters = secureSocket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secureSocket.setSSLParameters(parameters);
    channel.upgradeToSSL(_ -> secureSocket, null);
    return secureSocket;
  }

  static int parseVersion(HostAndPort host, String text) throws ConfigurationMismatchException {
    Matcher parts = VERSION.matcher(text);
    int version =
        parts.lookingAt()
            ? Integer.parseInt(parts.group(1)) * 10_000
                + Integer.parseInt(parts.group(2)) * 100
                + Integer.parseInt(parts.group(3))
            : 0;
    if (version < MIN_VERSION
        || text.contains("MariaDB")
        || text.contains("TiDB")
        || text.contains("Vitess")) {
      throw new ConfigurationMismatchException(
          "the server at %s has version %s; the connector supports only MySQL 8.0.26 or later"
              .formatted(host, text));
    }
    return version;
  }
}
