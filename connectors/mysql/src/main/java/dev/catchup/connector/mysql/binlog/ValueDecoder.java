package dev.catchup.connector.mysql.binlog;

import com.github.shyiko.mysql.binlog.event.deserialization.AbstractRowsEventDataDeserializer;
import com.google.common.base.Strings;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.table.Column;
import dev.catchup.connector.mysql.table.JsonText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;

/** Decodes a value of a row event to the text that {@link Column#parseResult} gives it. */
final class ValueDecoder {
  private static final int TINY = 1;
  private static final int SHORT = 2;
  private static final int LONG = 3;
  private static final int FLOAT = 4;
  private static final int DOUBLE = 5;
  private static final int LONGLONG = 8;
  private static final int INT24 = 9;
  private static final int DATE = 10;
  private static final int YEAR = 13;
  private static final int VARCHAR = 15;
  private static final int BIT = 16;
  private static final int TIMESTAMP = 17;
  private static final int DATETIME = 18;
  private static final int TIME = 19;
  private static final int JSON = 245;
  private static final int DECIMAL = 246;
  private static final int BLOB = 252;
  private static final int STRING = 254;
  private static final int GEOMETRY = 255;
  private static final String VARCHAR_PREFIX = "varchar(";

  /** The bytes in which a decimal stores from 0 to 8 digits. */
  private static final int[] DIGIT_BYTE_COUNTS = {0, 1, 1, 2, 2, 3, 3, 4, 4};

  private static final int[] MICROS_PER_UNIT = {0, 10_000, 100, 1};

  private ValueDecoder() {}

  /** Returns each column's metadata. Throws if the column's type in the binlog is another kind. */
  static int[] readParameters(TableMap table, List<Column> columns) throws IOException {
    ByteBuffer metadata = ByteBuffer.wrap(table.metadata());
    int[] parameters = new int[columns.size()];
    for (int index = 0; index < parameters.length; index++) {
      int type = Byte.toUnsignedInt(table.types()[index]);
      if (!matchesKind(type, columns.get(index).kind())) {
        throw new IOException(
            "column %s has the type %d in the binlog, but %s in the table"
                .formatted(columns.get(index).name(), type, columns.get(index).type()));
      }
      int byteCount =
          switch (type) {
            case VARCHAR, BIT, DECIMAL, STRING -> 2;
            case FLOAT, DOUBLE, TIMESTAMP, DATETIME, TIME, JSON, BLOB, GEOMETRY -> 1;
            default -> 0;
          };
      parameters[index] = (int) Session.readLittleEndian(metadata, byteCount);
      if (type == VARCHAR) {
        checkMaxLength(columns.get(index), parameters[index]);
      }
    }
    return parameters;
  }

  /** A conversion that bypassed the binlog would otherwise be decoded in the former charset. */
  private static void checkMaxLength(Column column, int maxByteCount) throws IOException {
    String type = column.type();
    int characterByteCount =
        switch (column.characterSet()) {
          case "utf8mb4" -> 4;
          case "utf8mb3", "utf8" -> 3;
          default -> 1;
        };
    if (type.startsWith(VARCHAR_PREFIX)
        && type.endsWith(")")
        && Integer.parseInt(type, VARCHAR_PREFIX.length(), type.length() - 1, 10)
                * characterByteCount
            != maxByteCount) {
      throw new IOException(
          "column %s has up to %d bytes in the binlog, but was %s in %s"
              .formatted(column.name(), maxByteCount, type, column.characterSet()));
    }
  }

  /** Returns whether it has passed the next value; see {@link Column#isOversized}. */
  static boolean skipOversizedValue(ByteBuffer input, int type, int parameter, Column column) {
    if (type != BLOB && type != GEOMETRY) {
      return false;
    }
    int start = input.position();
    long length = Session.readLittleEndian(input, parameter);
    boolean isOversized = column.isOversized(length);
    input.position(isOversized ? Math.toIntExact(input.position() + length) : start);
    return isOversized;
  }

  static String readValue(ByteBuffer input, int type, int parameter, Column column)
      throws IOException {
    int low = parameter & 0xFF;
    int high = parameter >> 8;
    return switch (type) {
      case TINY -> readInteger(input, 1, column);
      case SHORT -> readInteger(input, 2, column);
      case INT24 -> readInteger(input, 3, column);
      case LONG -> readInteger(input, 4, column);
      case LONGLONG -> readInteger(input, 8, column);
      case YEAR -> {
        int year = Byte.toUnsignedInt(input.get());
        yield Integer.toString(year == 0 ? 0 : 1900 + year);
      }
      case BIT -> Long.toUnsignedString(readBigEndian(input, high + (low > 0 ? 1 : 0)));
      case FLOAT -> column.formatFloat(input.getFloat());
      case DOUBLE -> column.formatFloat(input.getDouble());
      case DECIMAL ->
          AbstractRowsEventDataDeserializer.asBigDecimal(
                  low,
                  high,
                  Session.readBytes(input, countDigitBytes(low - high) + countDigitBytes(high)))
              .toPlainString();
      case DATE -> {
        long date = Session.readLittleEndian(input, 3);
        yield formatDate(date >> 9, (date >> 5) & 15, date & 31);
      }
      case TIMESTAMP -> readTimestamp(input, parameter);
      case DATETIME -> readDatetime(input, parameter);
      case TIME -> readTime(input, parameter);
      case JSON -> JsonText.decodeBinary(readString(input, parameter));
      case VARCHAR -> column.decodeString(readString(input, parameter > 255 ? 2 : 1));
      case BLOB, GEOMETRY -> column.decodeString(readString(input, parameter));
      case STRING -> {
        if (column.kind() == Column.Kind.ENUM || column.kind() == Column.Kind.SET) {
          yield column.formatLabels(Session.readLittleEndian(input, high));
        }
        // Two inverted bits of the first byte extend the length.
        int maxLength = high | (((low & 0x30) ^ 0x30) << 4);
        byte[] bytes = readString(input, maxLength > 255 ? 2 : 1);
        // The binlog omits the padding. A query returns it for BINARY, and not for CHAR.
        yield column.decodeString(
            column.kind() == Column.Kind.BINARY ? Arrays.copyOf(bytes, maxLength) : bytes);
      }
      default -> throw new IOException("unsupported column type " + type);
    };
  }

  private static boolean matchesKind(int type, Column.Kind kind) {
    return switch (kind) {
      case INTEGER ->
          type == TINY
              || type == SHORT
              || type == INT24
              || type == LONG
              || type == LONGLONG
              || type == YEAR
              || type == BIT;
      case DECIMAL -> type == DECIMAL;
      case FLOAT -> type == FLOAT;
      case DOUBLE -> type == DOUBLE;
      case TEXT, BINARY -> type == VARCHAR || type == STRING || type == BLOB || type == GEOMETRY;
      case ENUM, SET -> type == STRING;
      case TEMPORAL -> type == DATE || type == DATETIME || type == TIME;
      case TIMESTAMP -> type == TIMESTAMP;
      case JSON -> type == JSON;
    };
  }

  private static String readInteger(ByteBuffer input, int byteCount, Column column) {
    long value = Session.readLittleEndian(input, byteCount);
    int shift = 64 - 8 * byteCount;
    return column.isUnsigned()
        ? Long.toUnsignedString(value)
        : Long.toString((value << shift) >> shift);
  }

  private static byte[] readString(ByteBuffer input, int lengthByteCount) {
    return Session.readBytes(input, Session.readLittleEndian(input, lengthByteCount));
  }

  private static String readTimestamp(ByteBuffer input, int precision) {
    long seconds = readBigEndian(input, 4);
    long micros = readMicros(input, precision);
    LocalDateTime time = LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC);
    String date = seconds == 0 ? formatDate(0, 0, 0) : time.toLocalDate().toString();
    return date
        + " "
        + formatTime(time.getHour(), time.getMinute(), time.getSecond(), micros)
        + Column.UTC_SUFFIX;
  }

  /** The fields need not form a valid date. */
  private static String readDatetime(ByteBuffer input, int precision) {
    long packed = readBigEndian(input, 5) - (1L << 39);
    long months = packed >> 22;
    return formatDate(months / 13, months % 13, (packed >> 17) & 31)
        + " "
        + formatTime(
            (packed >> 12) & 31, (packed >> 6) & 63, packed & 63, readMicros(input, precision));
  }

  /** The fields and the fraction together are one biased integer. */
  private static String readTime(ByteBuffer input, int precision) {
    int fractionByteCount = (precision + 1) / 2;
    int fractionBitCount = 8 * fractionByteCount;
    long value = readBigEndian(input, 3 + fractionByteCount) - (1L << (23 + fractionBitCount));
    long packed = Math.abs(value) >> fractionBitCount;
    long fraction = Math.abs(value) & ((1L << fractionBitCount) - 1);
    return (value < 0 ? "-" : "")
        + formatTime(
            packed >> 12,
            (packed >> 6) & 63,
            packed & 63,
            fraction * MICROS_PER_UNIT[fractionByteCount]);
  }

  private static long readMicros(ByteBuffer input, int precision) {
    int byteCount = (precision + 1) / 2;
    return readBigEndian(input, byteCount) * MICROS_PER_UNIT[byteCount];
  }

  private static String formatDate(long year, long month, long day) {
    return padNumber(year, 4) + "-" + padNumber(month, 2) + "-" + padNumber(day, 2);
  }

  private static String formatTime(long hour, long minute, long second, long micros) {
    return Column.trimFraction(
        padNumber(hour, 2)
            + ":"
            + padNumber(minute, 2)
            + ":"
            + padNumber(second, 2)
            + "."
            + padNumber(micros, 6));
  }

  private static String padNumber(long value, int digitCount) {
    return Strings.padStart(Long.toString(value), digitCount, '0');
  }

  private static int countDigitBytes(int digitCount) {
    return digitCount / 9 * 4 + DIGIT_BYTE_COUNTS[digitCount % 9];
  }

  private static long readBigEndian(ByteBuffer input, int byteCount) {
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value = (value << 8) | Byte.toUnsignedLong(input.get());
    }
    return value;
  }
}
