package dev.catchup.testbed.runner.load;

import static dev.catchup.testbed.runner.cluster.LatencyStores.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The writes of a PostgreSQL server that trusts the user postgres. */
public final class PostgresProtocol implements SocketWriter.Protocol {
  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int HEADER_BYTE_COUNT = 5;
  private static final String DELETE = "DELETE FROM " + TABLE + " WHERE key = $1";
  private static final String UPSERT =
      "INSERT INTO "
          + TABLE
          + " VALUES ($1, $2) ON CONFLICT (key) DO UPDATE SET document = excluded.document";

  @Override
  public void startSession(SocketWriter.Session session) throws IOException {
    ByteBuffer output = session.getOutput();
    putBody(output, () -> putStrings(output.putInt(PROTOCOL_VERSION), "user", "postgres", ""));
    session.exchangeMessages();
    putMessage(output, 'P', () -> putStrings(output, "delete", DELETE).putShort((short) 0));
    putMessage(output, 'P', () -> putStrings(output, "upsert", UPSERT).putShort((short) 0));
    putMessage(output, 'S', () -> {});
    session.exchangeMessages();
  }

  @Override
  public void putWrite(ByteBuffer output, String key, byte @Nullable [] document) {
    List<byte[]> values =
        document == null ? List.of(key.getBytes(UTF_8)) : List.of(key.getBytes(UTF_8), document);
    putMessage(
        output,
        'B',
        () -> {
          putStrings(output, "", document == null ? "delete" : "upsert");
          output.putShort((short) 0).putShort((short) values.size());
          values.forEach(value -> output.putInt(value.length).put(value));
          output.putShort((short) 0);
        });
    putMessage(output, 'E', () -> putStrings(output, "").putInt(0));
    putMessage(output, 'S', () -> {});
  }

  @Override
  public boolean parseReply(ByteBuffer input) throws IOException {
    boolean isReady = false;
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
    return isReady;
  }

  private static void putMessage(ByteBuffer output, char type, Runnable bodyWriter) {
    output.put((byte) type);
    putBody(output, bodyWriter);
  }

  private static void putBody(ByteBuffer output, Runnable bodyWriter) {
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
