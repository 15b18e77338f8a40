package dev.catchup.spi;

/** Determines the canonical form in which the values of a field are compared. */
public enum FieldType {
  STRING,
  INTEGER,
  DECIMAL,
  DOUBLE,
  BOOLEAN,
  TIMESTAMP,
  /** Any JSON value; the order of object keys is irrelevant. */
  JSON,
  /** Analyzed text, compared as its terms and their positions. */
  TEXT
}
