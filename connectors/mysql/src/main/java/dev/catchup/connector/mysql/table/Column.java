package dev.catchup.connector.mysql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.support.value.CanonicalFloat;
import dev.catchup.spi.OversizedValue;
import dev.catchup.spi.SourceSchema.Equality;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A column, and the canonical text of its values. A scan and the binlog must give the same text.
 *
 * @param type as in SQL, such as {@code int unsigned}
 * @param characterSet empty unless the column holds text
 * @param collation empty unless the column holds text
 * @param labels those of an ENUM or a SET
 * @param isComputedOnRead whether the server computes the value for each read; documents omit it
 * @param expression empty unless the column is generated
 */
public record Column(
    String name,
    String type,
    Kind kind,
    boolean isUnsigned,
    String characterSet,
    String collation,
    List<String> labels,
    boolean isComputedOnRead,
    boolean isAutoIncrement,
    String expression) {
  /** The types that share a canonical text. */
  public enum Kind {
    INTEGER,
    DECIMAL,
    FLOAT,
    DOUBLE,
    TEXT,
    BINARY,
    ENUM,
    SET,
    TEMPORAL,
    TIMESTAMP,
    JSON
  }

  /** Describes a column of a query. */
  public Column(
      String name,
      String type,
      Kind kind,
      boolean isUnsigned,
      String characterSet,
      String collation,
      List<String> labels,
      boolean isComputedOnRead) {
    this(
        name, type, kind, isUnsigned, characterSet, collation, labels, isComputedOnRead, false, "");
  }

  public static final String UTC_SUFFIX = "+00";
  static final Set<String> CHARACTER_SETS = Set.of("utf8mb4", "utf8mb3", "utf8", "latin1", "ascii");
  private static final String HEX_PREFIX = "\\x";
  private static final Pattern CASELESS_COLLATION =
      Pattern.compile(
          "utf8mb4_(0900_ai|unicode_520)_ci|(utf8|utf8mb3|utf8mb4)_(general|unicode)_ci|ascii_general_ci");
  private static final Pattern TEMPORAL_TEXT = Pattern.compile("[-0-9:. ]+");

  /** MySQL's latin1 is Windows-1252, whose five undefined bytes keep their code points. */
  private static final String LATIN1 =
      IntStream.range(0, 256)
          .map(
              code -> {
                char decoded =
                    new String(new byte[] {(byte) code}, Charset.forName("windows-1252")).charAt(0);
                return decoded == '\uFFFD' ? code : decoded;
              })
          .mapToObj(Character::toString)
          .collect(Collectors.joining());

  /** Removes the trailing zeros of a time's fraction, so that its precision does not matter. */
  public static String trimFraction(String time) {
    int dotIndex = time.indexOf('.');
    int end = time.length();
    while (dotIndex >= 0
        && end > dotIndex
        && (end == dotIndex + 1 || time.charAt(end - 1) == '0')) {
      end--;
    }
    return time.substring(0, end);
  }

  /** Returns the type of PostgreSQL whose values have the same text, as schemas name types. */
  public String describeStandardType() {
    return switch (kind) {
      case INTEGER -> "bigint";
      case DECIMAL -> type.replace("decimal", "numeric").replaceFirst(" .*", "");
      case FLOAT -> "real";
      case DOUBLE -> "double precision";
      case TEXT, ENUM, SET -> "text";
      case BINARY -> "bytea";
      case TEMPORAL ->
          type.equals("date")
              ? type
              : (type.startsWith("time") ? "time" : "timestamp") + " without time zone";
      case TIMESTAMP -> "timestamp with time zone";
      case JSON -> "jsonb";
    };
  }

  public Equality describeEquality() {
    // The other binary collations ignore trailing spaces, which only a CHAR never has.
    boolean isExactText =
        collation.endsWith("_0900_bin")
            || collation.endsWith("_nopad_bin")
            || (collation.endsWith("_bin") && type.startsWith("char"));
    return switch (kind) {
      case INTEGER, DECIMAL -> new Equality("number", "");
      case TEXT ->
          CASELESS_COLLATION.matcher(collation).matches()
              ? Equality.CASELESS_TEXT
              : new Equality("text", isExactText ? "" : collation);
      case BINARY -> new Equality("bytes", "");
      case ENUM -> new Equality(type, "");
      case TEMPORAL, TIMESTAMP -> new Equality(type.replaceAll("\\(.*", ""), "");
      case FLOAT, DOUBLE, SET, JSON -> Equality.UNKNOWN;
    };
  }

  public String formatFloat(double value) {
    return CanonicalFloat.formatFloat(value == 0 ? 0 : value, kind == Kind.FLOAT);
  }

  /**
   * Returns whether a string or a blob alone exceeds the limit of a row, so it need not be decoded.
   */
  public boolean isOversized(long byteCount) {
    return (kind == Kind.BINARY || kind == Kind.TEXT)
        && byteCount * (kind == Kind.BINARY ? 2 : 1) > OversizedValue.MAX_ROW_BYTE_COUNT;
  }

  public String decodeString(byte[] bytes) {
    if (kind == Kind.BINARY) {
      return HEX_PREFIX + HexFormat.of().formatHex(bytes);
    } else if (characterSet.startsWith("utf8")) {
      return new String(bytes, UTF_8);
    }
    char[] characters = new char[bytes.length];
    for (int index = 0; index < bytes.length; index++) {
      characters[index] = LATIN1.charAt(Byte.toUnsignedInt(bytes[index]));
    }
    return new String(characters);
  }

  /** Converts the number of an ENUM, or the bit mask of a SET. */
  public String formatLabels(long value) {
    if (kind == Kind.ENUM) {
      return value == 0 ? "" : labels.get((int) value - 1);
    }
    return BitSet.valueOf(new long[] {value}).stream()
        .mapToObj(labels::get)
        .collect(Collectors.joining(","));
  }

  /** Converts the result of {@link #formatSelection}. */
  public String parseResult(byte[] bytes) {
    if (kind == Kind.TEXT || kind == Kind.BINARY) {
      return decodeString(bytes);
    } else if (kind == Kind.JSON) {
      return JsonText.normalizeText(JsonText.decodeText(bytes));
    }
    String text = new String(bytes, UTF_8);
    return switch (kind) {
      // ZEROFILL pads a number.
      case INTEGER, DECIMAL -> text.startsWith("0") ? new BigDecimal(text).toPlainString() : text;
      case FLOAT, DOUBLE -> formatFloat(Double.parseDouble(text));
      case ENUM, SET -> formatLabels(Long.parseUnsignedLong(text));
      case TIMESTAMP -> trimFraction(text) + UTC_SUFFIX;
      default -> trimFraction(text);
    };
  }

  /** The server would round a FLOAT, and orders an ENUM by its number. */
  String formatSelection() {
    String quoted = Session.quoteIdentifier(name);
    if (isComputedOnRead) {
      return "NULL";
    } else if (kind == Kind.FLOAT || kind == Kind.DOUBLE) {
      return "CAST(" + quoted + " AS DOUBLE)";
    }
    return kind == Kind.ENUM || kind == Kind.SET || type.startsWith("bit")
        ? "CAST(" + quoted + " AS UNSIGNED)"
        : quoted;
  }

  /** Returns the SQL literal of a result, which compares in the column's collation. */
  public String formatLiteral(byte[] result) {
    return switch (kind) {
      case TEXT -> "_" + characterSet + " X'" + HexFormat.of().formatHex(result) + "'";
      case BINARY -> "X'" + HexFormat.of().formatHex(result) + "'";
      case TEMPORAL, TIMESTAMP -> Session.quoteText(new String(result, UTF_8));
      default -> new String(result, UTF_8);
    };
  }

  /** Returns the SQL literal of a key column's canonical text; empty if no value has that text. */
  Optional<String> findLiteral(String text) {
    try {
      return switch (kind) {
        case TEXT -> Optional.of(Session.quoteText(text));
        case BINARY ->
            Optional.of(formatLiteral(HexFormat.of().parseHex(text.replace(HEX_PREFIX, ""))));
        case ENUM -> Optional.of(Integer.toString(labels.indexOf(text) + 1));
        case TEMPORAL, TIMESTAMP ->
            Optional.of(text.replace(UTC_SUFFIX, ""))
                .filter(TEMPORAL_TEXT.asMatchPredicate())
                .map(Session::quoteText);
        default -> Optional.of(new BigDecimal(text).toString());
      };
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  boolean isJsonString() {
    return switch (kind) {
      case INTEGER, DECIMAL, FLOAT, DOUBLE, JSON -> false;
      default -> true;
    };
  }
}
