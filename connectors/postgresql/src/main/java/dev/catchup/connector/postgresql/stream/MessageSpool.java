package dev.catchup.connector.postgresql.stream;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A sequence of pgoutput messages, in a temporary file that has no name. */
final class MessageSpool implements Closeable {
  private final FileChannel channel =
      FileChannel.open(
          Files.createTempFile("catchup-transaction-", ""),
          StandardOpenOption.READ,
          StandardOpenOption.WRITE,
          StandardOpenOption.DELETE_ON_CLOSE);
  private final DataOutputStream output =
      new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
  private final Set<Integer> abortedIds = new HashSet<>();
  private @Nullable DataInputStream input;
  private long messageCount;
  private long byteCount;

  MessageSpool() throws IOException {}

  long getByteCount() {
    return byteCount;
  }

  /** Returns false once reading has begun. */
  boolean acceptsMessages() {
    return input == null;
  }

  /** {@code transactionId} is that of the transaction or subtransaction that wrote the message. */
  void appendMessage(int transactionId, byte type, ByteBuffer body) throws IOException {
    output.writeInt(transactionId);
    output.writeInt(1 + body.remaining());
    output.writeByte(type);
    output.write(body.array(), body.arrayOffset() + body.position(), body.remaining());
    messageCount++;
    byteCount += body.remaining();
  }

  void abortSubtransaction(int transactionId) {
    abortedIds.add(transactionId);
  }

  /** Returns the next message that was not rolled back, or null. No message may be added after. */
  @Nullable ByteBuffer readMessage() throws IOException {
    if (input == null) {
      output.flush();
      input =
          new DataInputStream(
              new BufferedInputStream(Channels.newInputStream(channel.position(0))));
    }
    while (messageCount > 0) {
      messageCount--;
      boolean isAborted = abortedIds.contains(input.readInt());
      byte[] message = input.readNBytes(input.readInt());
      if (!isAborted) {
        return ByteBuffer.wrap(message);
      }
    }
    return null;
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
