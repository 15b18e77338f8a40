package dev.catchup.connector.postgresql;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates a table with a column for each PostgreSQL type, and rows with the types' edge values.
 * The key is {@code id int}. Row 1 has an ordinary value in each column, row 0 is all NULL, and row
 * N has each column's Nth value, or NULL if it has fewer.
 */
public final class TypeTable {
  /**
   * One column.
   *
   * @param values input literals without quotes; the first two are ordinary, and differ
   */
  public record TypedColumn(String name, String type, List<String> values) {}

  /** Creates the extensions and types that the columns need; run it once in each database. */
  public static final String CREATE_TYPES =
      """
      CREATE EXTENSION hstore; CREATE EXTENSION citext; CREATE EXTENSION ltree;
      CREATE TYPE mood AS ENUM ('happy', 'sad', '', 'NULL');
      CREATE TYPE pair AS (number int, label text);
      CREATE DOMAIN positive_int AS int CHECK (VALUE > 0);
      CREATE DOMAIN int_list AS int[]
      """;

  /** On each line: the column's name, its type, and its values, separated by bars. */
  private static final String DEFINITIONS =
      """
      boolean | boolean | t | f
      smallint | smallint | 1 | 2 | -32768 | 32767 | 0
      integer | integer | 1 | 2 | -2147483648 | 2147483647 | 0
      bigint | bigint | 9007199254740992 | 9007199254740993 | -9223372036854775808 | 9223372036854775807
      oid | oid | 1 | 2 | 0 | 4294967295
      real | real | 19.99 | 19.990002 | -0 | 1e-45 | 3.4028235e38 | NaN | Infinity | -Infinity
      double | double precision | 0.1 | 0.10000000000000002 | -0 | 5e-324 | 1.7976931348623157e308 | NaN | Infinity | -Infinity
      numeric | numeric | 1.50 | 1.5000000000000000000001 | 0 | -0.000001 | 1e1200 | NaN | Infinity | -Infinity
      numeric_scaled | numeric(12,2) | 19.99 | 19.98 | 0 | -9999999999.99 | 100 | NaN
      numeric_whole | numeric(30) | 1 | 2 | -999999999999999999999999999999
      money | money | 1234.56 | 1234.57 | 0 | -0.01 | -92233720368547758.08 | 92233720368547758.07
      text | text | abc | abC |  | NULL | null | é漢😀 | a"b\\c,d{e}' | __LARGE__ | 123e4567
      varchar | varchar(10) | abc | abd |  | 1 | true
      char | char(6) | AB | AC |  | ABCDEF | é
      internal_char | "char" | a | b
      name | name | abc | abd |
      citext | citext | abc | ABC |
      bytea | bytea | \\x00ff | \\x00fe |  | \\x00 | __LARGE__
      uuid | uuid | 123E4567-e89b-12d3-a456-426614174000 | 123e4567-e89b-12d3-a456-426614174001 | 00000000-0000-0000-0000-000000000000
      date | date | 2027-01-07 | 2027-01-08 | 1970-01-01 | 1582-10-10 | 0001-01-01 | 0044-03-15 BC | 5874897-12-31 | infinity | -infinity
      time | time | 10:00:00.123456 | 10:00:00.123457 | 00:00 | 23:59:59.999999 | 24:00
      time_millis | time(3) | 10:00:00.123 | 10:00:00.124 | 00:00
      timetz | timetz | 10:00:00.5+00 | 10:00:00.6+00 | 10:00+05:30 | 00:00+15:59 | 24:00-15:59
      timestamp | timestamp | 2027-01-07 10:00:00.123456 | 2027-01-07 10:00:00.123457 | 1970-01-01 | 1969-12-31 23:59:59.999999 | 0001-01-01 | 0044-03-15 12:00 BC | 294276-12-31 23:59:59.999999 | infinity | -infinity
      timestamp_millis | timestamp(3) | 2027-01-07 10:00:00.123 | 2027-01-07 10:00:00.124 | 1900-01-01 | infinity | -infinity
      timestamptz | timestamptz | 2027-01-07 10:00:00.123456+01 | 2027-01-07 10:00:00.123456+02 | 1970-01-01Z | 1800-01-01 00:00+00:53:28 | 0001-01-01Z | 0044-03-15 12:00Z BC | 294276-12-31 23:59:59.999999Z | infinity | -infinity
      interval | interval | 1 day 02:03:04.5 | 1 day 02:03:04.6 | 0 | -00:00:00.000001 | 1 year 2 months -3 days | 36:00 | 178000000 years
      json | json | {"a": 1, "b": [true, null]} | {"a": 1, "b": [null, true]} | null | "text" | 1.0 | [] | {"a": 1, "a": 2} | 1e99999999999 | __NESTED__
      jsonb | jsonb | {"a": 1, "b": {"c": "x"}} | {"a": 1, "b": {"c": "y"}} | null | "{\\"a\\": 1}" | 1.0 | [] | {} | 1e1200 | __NESTED__
      jsonpath | jsonpath | $.a | $.b
      xml | xml | <a>1</a> | <a>2</a> |
      bit_one | bit(1) | 1 | 0
      bit | bit(10) | 1000000001 | 1000000011 | 0000000000
      varbit | varbit | 101 | 100 |  | 000 | 0000000011111111
      inet | inet | 192.0.2.1 | 192.0.2.1/24 | 2001:db8::1
      cidr | cidr | 192.0.2.0/24 | 192.0.2.0/25 | 2001:db8::/32
      macaddr | macaddr | 08:00:2b:01:02:03 | 08:00:2b:01:02:04
      macaddr8 | macaddr8 | 08:00:2b:01:02:03:04:05 | 08:00:2b:01:02:03:04:06
      point | point | (1.5,2) | (2,1.5) | (0,0) | (1e300,-1e-300) | (NaN,Infinity)
      line | line | {1,2,3} | {1,2,4}
      lseg | lseg | [(0,0),(1,1)] | [(0,0),(1,2)]
      box | box | (1,1),(0,0) | (1,2),(0,0)
      path | path | [(0,0),(1,1)] | ((0,0),(1,1))
      polygon | polygon | ((0,0),(1,1),(1,0)) | ((0,0),(1,1),(2,0))
      circle | circle | <(0,0),1> | <(0,0),2>
      tsvector | tsvector | a:1 b:2 | a:1 b:3 |
      tsquery | tsquery | a & b | a & !b
      pg_lsn | pg_lsn | 0/1 | 0/2 | FFFFFFFF/FFFFFFFF
      pg_snapshot | pg_snapshot | 10:20:15 | 10:20:16
      xid8 | xid8 | 1 | 2 | 18446744073709551615
      tid | tid | (0,1) | (0,2)
      regtype | regtype | integer | text
      int4range | int4range | [1,5) | [1,5] | empty | (,)
      int8range | int8range | [1,5) | [2,5) | empty
      numrange | numrange | [1.5,2.5) | (1.5,2.5) | (,1]
      daterange | daterange | [2027-01-01,2027-02-01) | [2027-01-01,2027-02-02) | [2027-01-01,infinity)
      tsrange | tsrange | [2027-01-01,2027-02-01) | [2027-01-01,2027-02-01] | empty
      tstzrange | tstzrange | [2027-01-01 00:00+01,2027-02-01 00:00+01) | [2027-01-01 00:00+02,2027-02-01 00:00+01) | empty
      int4multirange | int4multirange | {[1,3),[5,7)} | {[1,7)} | {}
      enum | mood | happy | sad |  | NULL
      composite | pair | (1,a) | (1,b) | (,) | (1,"a,""b")
      domain | positive_int | 1 | 2
      domain_array | int_list | {1,2} | {2,1} | {}
      hstore | hstore | a=>1, b=>NULL | a=>1, b=>"NULL" |  | "a\\"=>"=>"\\\\, "
      ltree | ltree | a.b | a.c |
      int_array | integer[] | {1,2} | {2,1} | {} | {NULL} | {{1,2},{3,4}} | [0:1]={1,2}
      text_array | text[] | {a,b} | {"a,b"} | {} | {NULL,"NULL",""} | {"\\"}\\\\"}
      boolean_array | boolean[] | {t,f} | {t,t} | {NULL}
      numeric_array | numeric[] | {1.50,2} | {1.51,2} | {NaN}
      double_array | double precision[] | {0.1} | {0.2} | {NaN,Infinity}
      date_array | date[] | {2027-01-07} | {2027-01-08} | {infinity}
      timestamptz_array | timestamptz[] | {"2027-01-07 10:00+01"} | {"2027-01-07 10:00+02"}
      uuid_array | uuid[] | {123e4567-e89b-12d3-a456-426614174000} | {123e4567-e89b-12d3-a456-426614174001}
      bytea_array | bytea[] | {"\\\\x00"} | {"\\\\x01"}
      jsonb_array | jsonb[] | {"null"} | {NULL} | {"{\\"a\\": 1}"}
      enum_array | mood[] | {happy} | {sad}
      box_array | box[] | {(1,1),(0,0);(2,2),(0,0)} | {(1,1),(0,0)}
      """;

  private final String tableName;
  private final List<TypedColumn> columns;

  /** Has the columns of {@link #listAllColumns} that pass {@code filter}. */
  public TypeTable(String tableName, Predicate<TypedColumn> filter) {
    this(tableName, listAllColumns().stream().filter(filter).toList());
  }

  public TypeTable(String tableName, List<TypedColumn> columns) {
    this.tableName = tableName;
    this.columns = columns;
  }

  /** Each name is {@code c_} followed by the name on a line of the definitions. */
  public static List<TypedColumn> listAllColumns() {
    return DEFINITIONS.lines().map(TypeTable::parseColumn).toList();
  }

  public List<TypedColumn> getColumns() {
    return columns;
  }

  /** Returns the definitions of the key and the columns, for {@code CREATE TABLE}. */
  public String formatColumnDefinitions() {
    return columns.stream()
        .map(column -> column.name() + " " + column.type())
        .collect(Collectors.joining(", ", "id int PRIMARY KEY, ", ""));
  }

  /** Inserts the rows with the edge values, at the keys from {@code firstId}. */
  public String formatInsertEdgeRows(int firstId) {
    int maxValueCount = columns.stream().mapToInt(each -> each.values().size()).max().orElse(0);
    return formatInsert(
        IntStream.rangeClosed(0, maxValueCount).mapToObj(row -> formatRow(firstId + row, row)));
  }

  /** Inserts a row of ordinary values for each column, at the keys from {@code firstId}. */
  public String formatInsertOrdinaryRows(int firstId) {
    return formatInsert(
        IntStream.range(0, columns.size()).mapToObj(index -> formatRow(firstId + index, 1)));
  }

  /** Changes column N in row N of {@link #formatInsertOrdinaryRows}, by as little as possible. */
  public String formatDamage(int firstId) {
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                "UPDATE %s SET %s = %s WHERE id = %d"
                    .formatted(
                        tableName,
                        columns.get(index).name(),
                        formatLiteral(columns.get(index), 2),
                        firstId + index))
        .collect(Collectors.joining(";\n"));
  }

  private String formatInsert(Stream<String> rows) {
    return rows.collect(Collectors.joining(",\n", "INSERT INTO " + tableName + " VALUES ", ""));
  }

  private String formatRow(int id, int valueNumber) {
    return columns.stream()
        .map(column -> formatLiteral(column, valueNumber))
        .collect(Collectors.joining(", ", "(" + id + ", ", ")"));
  }

  private static String formatLiteral(TypedColumn column, int valueNumber) {
    return valueNumber == 0 || valueNumber > column.values().size()
        ? "NULL"
        : "'" + column.values().get(valueNumber - 1).replace("'", "''") + "'";
  }

  private static TypedColumn parseColumn(String line) {
    List<String> cells = Arrays.stream(line.split("\\|", -1)).map(String::strip).toList();
    byte[] incompressibleBytes = new byte[10_000];
    new Random(0).nextBytes(incompressibleBytes);
    List<String> values =
        cells.stream()
            .skip(2)
            .map(value -> value.replace("__LARGE__", HexFormat.of().formatHex(incompressibleBytes)))
            .map(value -> value.replace("__NESTED__", "[".repeat(600) + "]".repeat(600)))
            .toList();
    return new TypedColumn("c_" + cells.get(0), cells.get(1), values);
  }
}
