package dev.catchup.connector.postgresql.table;

/**
 * One column of a table.
 *
 * @param outputFunction the type's text output function, which a domain shares with its base type
 * @param elementOutputFunction that of the elements; empty unless this is a comma-delimited array
 */
public record Column(
    String name,
    String quotedName,
    int typeOid,
    int typeModifier,
    String outputFunction,
    String elementOutputFunction) {

  /** The driver would decode a {@code bytea}; it leaves every other type in its text form. */
  public String formatSelectExpression() {
    return outputFunction.equals("byteaout") ? quotedName + "::text" : quotedName;
  }
}
