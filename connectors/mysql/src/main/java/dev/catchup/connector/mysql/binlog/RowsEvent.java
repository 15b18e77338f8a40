package dev.catchup.connector.mysql.binlog;

import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.table.Column;
import dev.catchup.connector.mysql.table.Row;
import dev.catchup.connector.mysql.table.TableSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes to the rows of one table. Only the events of audited tables are decoded. */
public record RowsEvent(int type, TableMap table, ByteBuffer body) {
  static final int WRITE = 30;
  static final int UPDATE = 31;
  static final int DELETE = 32;
  static final int PARTIAL_UPDATE = 39;

  /** One change; {@code before} is null for an insert, and {@code after} for a delete. */
  public record Change(@Nullable Row before, @Nullable Row after) {}

  /** Each row takes at least a byte. */
  public int getMaxRowCount() {
    return body.remaining();
  }

  /** Throws if the event lacks a part of a row, or does not fit {@code schema}. */
  public List<Change> decodeChanges(TableSchema schema) throws IOException {
    if (type == PARTIAL_UPDATE) {
      throw new IOException("a session wrote with binlog_row_value_options = PARTIAL_JSON");
    }
    try {
      ByteBuffer input = body.duplicate().order(ByteOrder.LITTLE_ENDIAN);
      input.getShort();
      Session.readBytes(input, Short.toUnsignedInt(input.getShort()) - 2L);
      int columnCount = (int) Session.readPackedLong(input);
      if (columnCount != schema.columns().size()) {
        throw new IOException(
            "the binlog's rows have %d columns, but the table has %d"
                .formatted(columnCount, schema.columns().size()));
      }
      BitSet firstColumns = readBits(input, columnCount);
      BitSet secondColumns = type == UPDATE ? readBits(input, columnCount) : firstColumns;
      int[] parameters = ValueDecoder.readParameters(table, schema.columns());
      List<Change> changes = new ArrayList<>();
      while (input.hasRemaining()) {
        Row before = type == WRITE ? null : readRow(input, firstColumns, schema, parameters);
        Row after = type == DELETE ? null : readRow(input, secondColumns, schema, parameters);
        changes.add(new Change(before, after));
      }
      return changes;
    } catch (RuntimeException e) {
      // The message could quote a value.
      throw new IOException("a row of the binlog cannot be decoded: " + e.getClass().getName(), e);
    }
  }

  private Row readRow(ByteBuffer input, BitSet present, TableSchema schema, int[] parameters)
      throws IOException {
    BitSet nulls = readBits(input, present.cardinality());
    String[] values = new String[parameters.length];
    BitSet undecodedIndexes = new BitSet(0);
    int presentIndex = 0;
    for (int index = 0; index < values.length; index++) {
      Column column = schema.columns().get(index);
      if (!present.get(index) && !column.isComputedOnRead()) {
        throw new IOException("a session wrote with a binlog_row_image other than FULL");
      }
      if (present.get(index) && !nulls.get(presentIndex++)) {
        int type = Byte.toUnsignedInt(table.types()[index]);
        if (!ValueDecoder.skipOversizedValue(input, type, parameters[index], column)) {
          values[index] = ValueDecoder.readValue(input, type, parameters[index], column);
        } else if (!column.isComputedOnRead()) {
          undecodedIndexes.set(index);
        }
      }
    }
    return schema.encodeRow(values, undecodedIndexes);
  }

  private static BitSet readBits(ByteBuffer input, int bitCount) {
    BitSet bits = BitSet.valueOf(Session.readBytes(input, (bitCount + 7) / 8));
    // The server may set the padding.
    bits.clear(bitCount, bitCount + 8);
    return bits;
  }
}
