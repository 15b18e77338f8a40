package dev.catchup.connector.postgresql.feed;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.catchup.connector.postgresql.stream.PgOutputMessages;
import dev.catchup.connector.postgresql.table.Column;
import dev.catchup.connector.postgresql.table.Row;
import dev.catchup.connector.postgresql.table.SchemaSignature;
import dev.catchup.connector.postgresql.table.SnapshotRequiredException;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Decodes the row messages of the pgoutput protocol, for one table and its descendants. */
public final class PgOutputDecoder {
  /**
   * The layout of one relation's tuples.
   *
   * @param columnIndexes for each value of a tuple, its index in {@code schema}, or -1
   * @param generatedIndexes the generated columns of {@code schema} that a tuple lacks
   */
  private record Layout(
      TableSchema schema, List<Integer> columnIndexes, List<Integer> generatedIndexes) {}

  private final int maxRequiredColumnNumber;
  private final Map<Long, Layout> layoutsByOid = new HashMap<>();

  /** A relation message has the names of its transaction's time. */
  private final SetMultimap<Integer, String> formerNamesByNumber = HashMultimap.create();

  /** Tuples may lack the columns above {@code maxRequiredColumnNumber}, which were added later. */
  public PgOutputDecoder(int maxRequiredColumnNumber) {
    this.maxRequiredColumnNumber = maxRequiredColumnNumber;
  }

  /**
   * Returns the changes of one message, whose {@code type} has been read.
   *
   * @param schema must have been read after the message's transaction, for a relation message
   */
  public List<Change> decodeMessage(
      byte type, ByteBuffer message, Change.Commit commit, TableSchema schema) throws IOException {
    try {
      return switch (type) {
        case 'R' -> decodeRelation(message, schema);
        case 'I', 'U', 'D' -> decodeWrite(type, message, commit);
        case 'T' -> decodeTruncate(message, commit, schema);
        default -> throw new IOException("unexpected pgoutput message type " + (char) type);
      };
    } catch (RuntimeException e) {
      throw new IOException("malformed pgoutput message of type " + (char) type + ": " + e, e);
    }
  }

  void recordRenames(SchemaSignature earlier, TableSchema schema) {
    Set<String> changedNames = earlier.compareColumns(schema).changedNames();
    for (Column column : schema.columns()) {
      if (changedNames.contains(column.name())) {
        earlier
            .findFormerName(column)
            .ifPresent(name -> formerNamesByNumber.put(column.number(), name));
      }
    }
  }

  /** The truncation of only some relations changes their files, which starts a verification. */
  private static List<Change> decodeTruncate(
      ByteBuffer message, Change.Commit commit, TableSchema schema) {
    Set<Long> oids = Set.copyOf(PgOutputMessages.peekOids((byte) 'T', message));
    return schema.relations().isEmptiedBy(oids) ? List.of(new Change.Truncate(commit)) : List.of();
  }

  private List<Change> decodeRelation(ByteBuffer message, TableSchema schema) throws IOException {
    long oid = Integer.toUnsignedLong(message.getInt());
    if (!schema.relations().oids().contains(oid)) {
      layoutsByOid.remove(oid);
      return List.of();
    }
    PgOutputMessages.readString(message); // Namespace.
    PgOutputMessages.readString(message); // Name.
    message.get(); // Replica identity.
    List<String> names = schema.listColumnNames();
    List<Integer> columnIndexes = new ArrayList<>();
    List<String> messageNames = new ArrayList<>();
    for (int count = message.getShort(); count > 0; count--) {
      message.get(); // Flags.
      messageNames.add(PgOutputMessages.readString(message));
      columnIndexes.add(names.indexOf(messageNames.getLast()));
      message.getLong(); // Type and type modifier.
    }
    List<Integer> generatedIndexes = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      Column column = schema.columns().get(index);
      if (columnIndexes.contains(index)) {
        continue;
      }
      int[] tupleIndexes =
          formerNamesByNumber.get(column.number()).stream()
              .mapToInt(messageNames::indexOf)
              .filter(tupleIndex -> tupleIndex >= 0)
              .toArray();
      if (tupleIndexes.length == 1 && columnIndexes.get(tupleIndexes[0]) < 0) {
        columnIndexes.set(tupleIndexes[0], index);
      } else if (column.isGenerated()) {
        generatedIndexes.add(index);
      } else if (column.number() <= maxRequiredColumnNumber) {
        throw new SnapshotRequiredException("its feed lacks the column " + column.quotedName());
      }
    }
    layoutsByOid.put(oid, new Layout(schema, columnIndexes, generatedIndexes));
    return List.of();
  }

  /** The old tuple precedes the new one if the key changed, or with REPLICA IDENTITY FULL. */
  private List<Change> decodeWrite(byte type, ByteBuffer message, Change.Commit commit)
      throws IOException {
    Layout layout = layoutsByOid.get(Integer.toUnsignedLong(message.getInt()));
    if (layout == null) {
      return List.of();
    }
    if (message.get(message.position()) == 'N') {
      return List.of(new Change.Put(commit, checkKey(readTuple(message, layout)), type == 'I'));
    }
    Row oldRow = checkKey(readTuple(message, layout));
    if (type == 'D') {
      return List.of(new Change.Delete(commit, oldRow));
    }
    Row row = readTuple(message, layout);
    for (int index : row.listOmittedIndexes()) {
      if (oldRow.getValue(index) != null) {
        row.setValue(index, oldRow.getValue(index));
      }
    }
    boolean isSameRecord =
        Arrays.equals(oldRow.encodeKey(), checkKey(row).encodeKey())
            && !layout.schema().isMultiset()
            && layout.schema().keyConstraint() != TableSchema.KeyConstraint.DEFERRABLE;
    return isSameRecord
        ? List.of(new Change.Put(commit, row, false))
        : List.of(new Change.Delete(commit, oldRow, row), new Change.Put(commit, row, true));
  }

  /** The replica identity may have been another one when the row was written. */
  private static Row checkKey(Row row) throws SnapshotRequiredException {
    if (!row.hasKey()) {
      throw new SnapshotRequiredException("its feed has a row without a key");
    }
    return row;
  }

  private static Row readTuple(ByteBuffer message, Layout layout) {
    message.get(); // Whether the tuple is old or new.
    int valueCount = message.getShort();
    Row row = new Row(layout.schema());
    layout.generatedIndexes().forEach(row::markOmitted);
    for (int tupleIndex = 0; tupleIndex < valueCount; tupleIndex++) {
      int index = layout.columnIndexes().get(tupleIndex);
      byte kind = message.get();
      if (kind == 't') {
        int length = message.getInt();
        Objects.checkFromIndexSize(message.position(), length, message.limit());
        if (index >= 0) {
          row.copyValue(index, message, length);
        }
        message.position(message.position() + length);
      } else if (index >= 0 && kind == 'u') {
        row.markOmitted(index);
      } else if (index >= 0) {
        row.setValue(index, null);
      }
    }
    return row;
  }
}
