package dev.catchup.testbed.runner.load;

import static dev.catchup.testbed.runner.cluster.PostgresServers.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Commits each write in its own transaction on a local server that trusts the user postgres. It
 * speaks the wire protocol, because JDBC needs a thread per connection, whose wake-ups would be
 * part of each latency.
 */
public final class PostgresWriter implements StoreWriter {
  /** Far more than are busy at once, so that a write seldom waits for a connection. */
  private static final int CONNECTION_COUNT = 90;

  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int HEADER_BYTE_COUNT = 5;
  private static final String DELETE = "DELETE FROM " + TABLE + " WHERE key = $1";
  private static final String UPSERT =
      "INSERT INTO "
          + TABLE
          + " VALUES ($1, $2) ON CONFLICT (key) DO UPDATE SET document = excluded.document";

  private static final class Session {
    final SocketChannel channel;
    final ByteBuffer input = ByteBuffer.allocate(16 << 10);
    Runnable acknowledgementHandler = () -> {};

    Session(SocketChannel channel) {
      this.channel = channel;
    }
  }

  private final Selector selector = Selector.open();
  private final Deque<Session> idleSessions = new ArrayDeque<>();
  private final ByteBuffer output = ByteBuffer.allocateDirect(16 << 20);

  public PostgresWriter(int port) throws IOException {
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      Session session =
          new Session(
              SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)));
      session.channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      putBody(() -> putStrings(output.putInt(PROTOCOL_VERSION), "user", "postgres", ""));
      exchangeMessages(session);
      putMessage('P', () -> putStrings(output, "delete", DELETE).putShort((short) 0));
      putMessage('P', () -> putStrings(output, "upsert", UPSERT).putShort((short) 0));
      putMessage('S', () -> {});
      exchangeMessages(session);
      session.channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, session);
      idleSessions.push(session);
    }
  }

  @Override
  public boolean trySend(
      int shard, String key, byte @Nullable [] document, Runnable acknowledgementHandler)
      throws IOException {
    Session session = idleSessions.poll();
    if (session == null) {
      return false;
    }
    session.acknowledgementHandler = acknowledgementHandler;
    List<byte[]> values =
        document == null ? List.of(key.getBytes(UTF_8)) : List.of(key.getBytes(UTF_8), document);
    putMessage(
        'B',
        () -> {
          putStrings(output, "", document == null ? "delete" : "upsert");
          output.putShort((short) 0).putShort((short) values.size());
          values.forEach(value -> output.putInt(value.length).put(value));
          output.putShort((short) 0);
        });
    putMessage('E', () -> putStrings(output, "").putInt(0));
    putMessage('S', () -> {});
    sendOutput(session);
    return true;
  }

  @Override
  public void pollAcknowledgements() throws IOException {
    selector.selectNow();
    for (SelectionKey key : selector.selectedKeys()) {
      Session session = (Session) key.attachment();
      if (receiveMessages(session)) {
        session.acknowledgementHandler.run();
        idleSessions.push(session);
      }
    }
    selector.selectedKeys().clear();
  }

  @Override
  public void close() throws IOException {
    try (selector) {
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    }
  }

  private void exchangeMessages(Session session) throws IOException {
    sendOutput(session);
    while (!receiveMessages(session)) {
      Thread.onSpinWait();
    }
  }

  private void sendOutput(Session session) throws IOException {
    output.flip();
    while (output.hasRemaining()) {
      session.channel.write(output);
    }
    output.clear();
  }

  /** Returns whether the server is ready for the next query. */
  private static boolean receiveMessages(Session session) throws IOException {
    ByteBuffer input = session.input;
    if (session.channel.read(input) < 0) {
      throw new EOFException("the server closed the connection");
    }
    boolean isReady = false;
    input.flip();
    while (input.remaining() >= HEADER_BYTE_COUNT
        && input.remaining() > input.getInt(input.position() + 1)) {
      byte type = input.get();
      byte[] body = new byte[input.getInt() - Integer.BYTES];
      input.get(body);
      if (type == 'E') {
        throw new IOException(new String(body, UTF_8).replace('\0', ' '));
      }
      isReady = type == 'Z';
    }
    input.compact();
    return isReady;
  }

  private void putMessage(char type, Runnable bodyWriter) {
    output.put((byte) type);
    putBody(bodyWriter);
  }

  private void putBody(Runnable bodyWriter) {
    int start = output.position();
    output.putInt(0);
    bodyWriter.run();
    output.putInt(start, output.position() - start);
  }

  private static ByteBuffer putStrings(ByteBuffer buffer, String... strings) {
    for (String string : strings) {
      buffer.put(string.getBytes(UTF_8)).put((byte) 0);
    }
    return buffer;
  }
}
