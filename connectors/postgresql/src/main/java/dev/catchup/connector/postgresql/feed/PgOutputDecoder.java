package dev.catchup.connector.postgresql.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.postgresql.table.Row;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Decodes the row messages of version 1 of the pgoutput protocol, for one table. */
public final class PgOutputDecoder {
  private final TableSchema schema;

  /** For each column of a tuple, its index in the schema, or -1 for a generated column. */
  private int[] columnIndexes = {};

  public PgOutputDecoder(TableSchema schema) {
    this.schema = schema;
  }

  /** Adds the changes of one message, whose {@code type} has been read, to {@code changes}. */
  public void decodeMessage(
      byte type, ByteBuffer message, Change.Commit commit, List<Change> changes)
      throws IOException {
    try {
      decodeBody(type, message, commit, changes);
    } catch (RuntimeException e) {
      throw new IOException("malformed pgoutput message of type " + (char) type + ": " + e, e);
    }
  }

  private void decodeBody(byte type, ByteBuffer message, Change.Commit commit, List<Change> changes)
      throws IOException {
    if (type == 'T') {
      decodeTruncate(message, commit, changes);
      return;
    }
    // A type message also starts with an OID, which is of no interest.
    if (message.getInt() != (int) schema.oid() || type == 'Y') {
      return;
    }
    switch (type) {
      case 'R' -> decodeRelation(message);
      case 'I', 'U' -> decodeWrite(message, commit, changes);
      case 'D' -> changes.add(new Change.Delete(commit, readTuple(message)));
      default -> throw new IOException("unexpected pgoutput message type " + (char) type);
    }
  }

  public static String readString(ByteBuffer message) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    for (byte next = message.get(); next != 0; next = message.get()) {
      text.write(next);
    }
    return text.toString(UTF_8);
  }

  private void decodeTruncate(ByteBuffer message, Change.Commit commit, List<Change> changes) {
    int relationCount = message.getInt();
    message.get(); // Options.
    for (int index = 0; index < relationCount; index++) {
      if (message.getInt() == (int) schema.oid()) {
        changes.add(new Change.Truncate(commit));
      }
    }
  }

  private void decodeRelation(ByteBuffer message) throws SnapshotRequiredException {
    readString(message); // Namespace.
    readString(message); // Name.
    message.get(); // Replica identity.
    columnIndexes = new int[message.getShort()];
    List<String> names = schema.columns().stream().map(Column::name).toList();
    int matchCount = 0;
    for (int tupleIndex = 0; tupleIndex < columnIndexes.length; tupleIndex++) {
      message.get(); // Flags.
      int index = names.indexOf(readString(message));
      int typeOid = message.getInt();
      message.getInt(); // Type modifier.
      columnIndexes[tupleIndex] = index;
      matchCount += index >= 0 && schema.columns().get(index).typeOid() == typeOid ? 1 : 0;
    }
    if (matchCount != names.size()) {
      throw new SnapshotRequiredException("its columns changed");
    }
  }

  /** The old tuple precedes the new one if the key changed, or with REPLICA IDENTITY FULL. */
  private void decodeWrite(ByteBuffer message, Change.Commit commit, List<Change> changes) {
    Row oldRow = message.get(message.position()) == 'N' ? null : readTuple(message);
    Row row = readTuple(message);
    if (oldRow != null) {
      for (int index = 0; index < row.getColumnCount(); index++) {
        if (row.isOmitted(index) && oldRow.getValue(index) != null) {
          row.setValue(index, oldRow.getValue(index));
        }
      }
      List<Integer> keyIndexes = schema.keyIndexes();
      if (!Arrays.equals(oldRow.encodeKey(keyIndexes), row.encodeKey(keyIndexes))) {
        changes.add(new Change.Delete(commit, oldRow));
      }
    }
    changes.add(new Change.Put(commit, row));
  }

  private Row readTuple(ByteBuffer message) {
    message.get(); // Whether the tuple is old or new.
    int columnCount = message.getShort();
    Row row = new Row(schema.columns().size());
    for (int tupleIndex = 0; tupleIndex < columnCount; tupleIndex++) {
      int index = columnIndexes[tupleIndex];
      byte kind = message.get();
      byte[] value = null;
      if (kind == 't') {
        int length = message.getInt();
        Objects.checkFromIndexSize(message.position(), length, message.limit());
        value = new byte[length];
        message.get(value);
      }
      if (index >= 0 && kind == 'u') {
        row.markOmitted(index);
      } else if (index >= 0) {
        row.setValue(index, value);
      }
    }
    return row;
  }
}
