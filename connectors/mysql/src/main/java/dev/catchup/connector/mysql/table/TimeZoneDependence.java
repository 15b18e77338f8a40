package dev.catchup.connector.mysql.table;

import dev.catchup.connector.mysql.server.Session;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/**
 * Tells which computed values of one table may depend on the session's time zone. An index holds
 * such a value as its writer's session has computed it, and no catalog records that zone.
 */
public final class TimeZoneDependence {
  private final Set<String> virtualNames = new HashSet<>();

  /** An expression that contains one of these depends on the zone. */
  private final Set<String> tokens = new HashSet<>(Set.of("from_unixtime(", "unix_timestamp("));

  public TimeZoneDependence(TableSchema table) {
    table.columns().stream()
        .filter(column -> column.kind() == Column.Kind.TIMESTAMP)
        .forEach(this::addToken);
    // An expression refers only to earlier generated columns.
    for (Column column : table.columns()) {
      if (column.isComputedOnRead()
          && (column.kind() == Column.Kind.TIMESTAMP || affectsExpression(column.expression()))) {
        virtualNames.add(column.name());
        addToken(column);
      }
    }
  }

  public boolean affectsColumn(String name) {
    return virtualNames.contains(name);
  }

  /** {@code expression} is as the catalog prints it, with quoted names. */
  public boolean affectsExpression(String expression) {
    return tokens.stream().anyMatch(expression.toLowerCase(Locale.ROOT)::contains);
  }

  private void addToken(Column column) {
    tokens.add(Session.quoteIdentifier(column.name()).toLowerCase(Locale.ROOT));
  }
}
