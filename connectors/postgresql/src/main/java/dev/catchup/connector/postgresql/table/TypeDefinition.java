package dev.catchup.connector.postgresql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The parts of a column's type that ALTER TYPE can change without a rewrite, and that determine the
 * text of stored values: enum labels and the attributes of composite types, at any depth.
 */
public record TypeDefinition(NavigableMap<Long, String> partsByOid) {
  /** Identifies the parts through {@code maxOid}. A label that is added later changes no value. */
  public record Fingerprint(long maxOid, long hash) {}

  public static final TypeDefinition EMPTY = parseParts();

  /** Yields the parts for the pg_attribute row {@code a}. OIDs below 16384 are built in. */
  static final String EXPRESSION =
      """
      CASE WHEN a.atttypid < 16384 THEN '{}' ELSE ARRAY(
        WITH RECURSIVE used(oid) AS (
          SELECT a.atttypid
          UNION SELECT part FROM used, LATERAL (
            SELECT unnest(ARRAY[typbasetype, typelem]
              || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
              || ARRAY(SELECT rngsubtype FROM pg_range WHERE used.oid IN (rngtypid, rngmultitypid)))
            FROM pg_type WHERE oid = used.oid) parts(part)
          WHERE part >= 16384)
        SELECT unnest(
          ARRAY(SELECT concat(oid, '=', enumlabel) FROM pg_enum WHERE enumtypid = used.oid)
          || ARRAY(SELECT concat(oid, '=', ARRAY(SELECT attnum FROM pg_attribute
              WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
            FROM pg_type WHERE oid = used.oid AND typrelid <> 0))
        FROM used ORDER BY 1) END
      """;

  /** Parses the result of {@link #EXPRESSION}. */
  static TypeDefinition parseParts(String... parts) {
    NavigableMap<Long, String> partsByOid = new TreeMap<>();
    for (String part : parts) {
      partsByOid.merge(Long.parseLong(part, 0, part.indexOf('='), 10), part, String::concat);
    }
    return new TypeDefinition(partsByOid);
  }

  Fingerprint computeFingerprint() {
    return computeFingerprint(partsByOid.isEmpty() ? 0 : partsByOid.lastKey());
  }

  private Fingerprint computeFingerprint(long maxOid) {
    String text = String.join("\0", partsByOid.headMap(maxOid, true).values());
    return new Fingerprint(maxOid, Row.hashBytes(text.getBytes(UTF_8)));
  }

  /** Returns whether each value of the {@code earlier} definition still has the same text. */
  boolean preservesValues(Fingerprint earlier) {
    return computeFingerprint(earlier.maxOid()).equals(earlier);
  }
}
