package dev.catchup.testbed.runner.load;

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
import org.jspecify.annotations.Nullable;

/**
 * Commits each write in its own transaction on a local database. It speaks the wire protocol,
 * because JDBC needs a thread per connection, whose wake-ups would be part of each latency.
 */
public final class SocketWriter implements StoreWriter {
  /** The messages of one kind of database. */
  public interface Protocol {
    /** Logs in, and prepares the statements. */
    void startSession(Session session) throws IOException;

    /** {@code document} is null for a delete. */
    void putWrite(ByteBuffer output, String key, byte @Nullable [] document);

    /** Consumes the complete messages of {@code input}, and returns whether a reply has ended. */
    boolean parseReply(ByteBuffer input) throws IOException;
  }

  /** One connection. */
  public final class Session {
    private final SocketChannel channel;
    private final ByteBuffer input = ByteBuffer.allocate(16 << 10);
    private Runnable acknowledgementHandler = () -> {};

    private Session(SocketChannel channel) {
      this.channel = channel;
    }

    ByteBuffer getOutput() {
      return output;
    }

    /** Sends the output, and waits for the end of a reply. */
    void exchangeMessages() throws IOException {
      sendOutput();
      while (!receiveMessages()) {
        Thread.onSpinWait();
      }
    }

    private void sendOutput() throws IOException {
      output.flip();
      while (output.hasRemaining()) {
        channel.write(output);
      }
      output.clear();
    }

    private boolean receiveMessages() throws IOException {
      if (channel.read(input) < 0) {
        throw new EOFException("the server closed the connection");
      }
      boolean hasEnded = protocol.parseReply(input.flip());
      input.compact();
      return hasEnded;
    }
  }

  /** Far more than are busy at once, so that a write seldom waits for a connection. */
  private static final int CONNECTION_COUNT = 90;

  private final Protocol protocol;
  private final Selector selector = Selector.open();
  private final Deque<Session> idleSessions = new ArrayDeque<>();
  private final ByteBuffer output = ByteBuffer.allocateDirect(16 << 20);

  public SocketWriter(int port, Protocol protocol) throws IOException {
    this.protocol = protocol;
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      Session session =
          new Session(
              SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)));
      session.channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      protocol.startSession(session);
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
    protocol.putWrite(output, key, document);
    session.sendOutput();
    return true;
  }

  @Override
  public void pollAcknowledgements() throws IOException {
    selector.selectNow();
    for (SelectionKey key : selector.selectedKeys()) {
      Session session = (Session) key.attachment();
      if (session.receiveMessages()) {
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
}
