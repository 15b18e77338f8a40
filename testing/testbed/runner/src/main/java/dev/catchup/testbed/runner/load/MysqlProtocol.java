package dev.catchup.testbed.runner.load;

import static dev.catchup.testbed.runner.cluster.LatencyStores.TABLE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The writes of a MySQL server whose user root has no password. */
public final class MysqlProtocol implements SocketWriter.Protocol {
  public static final String DATABASE = "testbed";

  private static final int HEADER_BYTE_COUNT = 4;

  /** CONNECT_WITH_DB, PROTOCOL_41, SECURE_CONNECTION and PLUGIN_AUTH. */
  private static final int CAPABILITIES = 0x8 | 0x200 | 0x8000 | 0x80000;

  private static final byte UTF8MB4 = 45;
  private static final byte PREPARE = 22;
  private static final byte EXECUTE = 23;
  private static final short VARCHAR = 15;
  private static final int THREE_BYTE_LENGTH = 0xFD;
  private static final byte END_OF_COLUMNS = (byte) 0xFE;
  private static final byte ERROR = (byte) 0xFF;
  private static final byte GREETING = 10;

  /** A session numbers its statements from 1, so each one's ID is its parameter count. */
  private static final List<String> STATEMENTS =
      List.of(
          "DELETE FROM " + TABLE + " WHERE id = ?",
          "INSERT INTO "
              + TABLE
              + " VALUES (?, ?) AS new ON DUPLICATE KEY UPDATE document = new.document");

  private boolean isPreparing;

  @Override
  public void startSession(SocketWriter.Session session) throws IOException {
    ByteBuffer output = session.getOutput().order(LITTLE_ENDIAN);
    session.exchangeMessages();
    putPacket(
        output,
        1,
        () -> {
          output.putInt(CAPABILITIES).putInt(1 << 24).put(UTF8MB4).put(new byte[23]);
          output.put(("root\0\0" + DATABASE + "\0caching_sha2_password\0").getBytes(UTF_8));
        });
    session.exchangeMessages();
    isPreparing = true;
    for (String statement : STATEMENTS) {
      putPacket(output, 0, () -> output.put(PREPARE).put(statement.getBytes(UTF_8)));
      session.exchangeMessages();
    }
    isPreparing = false;
  }

  @Override
  public void putWrite(ByteBuffer output, String key, byte @Nullable [] document) {
    List<byte[]> values =
        document == null ? List.of(key.getBytes(UTF_8)) : List.of(key.getBytes(UTF_8), document);
    putPacket(
        output,
        0,
        () -> {
          // No cursor, one iteration, no NULL, and then the types.
          output.put(EXECUTE).putInt(values.size()).put((byte) 0).putInt(1);
          output.put((byte) 0).put((byte) 1);
          values.forEach(_ -> output.putShort(VARCHAR));
          values.forEach(value -> output.putInt(value.length << 8 | THREE_BYTE_LENGTH).put(value));
        });
  }

  @Override
  public boolean parseReply(ByteBuffer input) throws IOException {
    input.order(LITTLE_ENDIAN);
    boolean hasEnded = false;
    while (input.remaining() >= HEADER_BYTE_COUNT
        && input.remaining() - HEADER_BYTE_COUNT >= (input.getInt(input.position()) & 0xFFFFFF)) {
      byte[] body = new byte[input.getInt() & 0xFFFFFF];
      input.get(body);
      if (body[0] == ERROR) {
        throw new IOException(new String(body, 3, body.length - 3, UTF_8));
      }
      hasEnded = isPreparing ? body[0] == END_OF_COLUMNS : body[0] == 0 || body[0] == GREETING;
    }
    return hasEnded;
  }

  private static void putPacket(ByteBuffer output, int sequenceNumber, Runnable bodyWriter) {
    int start = output.position();
    output.putInt(0);
    bodyWriter.run();
    output.putInt(start, sequenceNumber << 24 | (output.position() - start - HEADER_BYTE_COUNT));
  }
}
