package dev.catchup.connector.mysql.copy;

import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.table.Column;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.spi.Field;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds a key that the copy may number itself, if the source states no columns. The source's key is
 * then likely to be another unique column, which nothing would compare.
 */
final class SurrogateKeyCheck {
  private final List<Field> fields;
  private final Map<TableSchema, Optional<String>> problemsByTable = new HashMap<>();

  SurrogateKeyCheck(List<Field> fields) {
    this.fields = fields;
  }

  Optional<String> findProblem(Session session, TableSchema table) throws IOException {
    Column key = table.selectKeyColumns().columns().getFirst();
    if (fields.isEmpty() || !key.isAutoIncrement() || isField(key.name())) {
      return Optional.empty();
    }
    if (!problemsByTable.containsKey(table)) {
      String query =
          "SELECT COLUMN_NAME FROM information_schema.COLUMNS WHERE COLUMN_KEY = 'UNI' AND TABLE_SCHEMA = %s AND TABLE_NAME = %s"
              .formatted(
                  Session.quoteText(table.name().schema()),
                  Session.quoteText(table.name().table()));
      problemsByTable.put(
          table,
          session.queryRows(query).stream()
              .map(List::getFirst)
              .filter(name -> !isField(name))
              .findFirst()
              .map(
                  name ->
                      "table %s generates its key column %s, so the source's key may be its unique column %s; declare one of the two as a field"
                          .formatted(table.name(), key.name(), name)));
    }
    return problemsByTable.getOrDefault(table, Optional.empty());
  }

  private boolean isField(String name) {
    return fields.stream().anyMatch(field -> field.name().equalsIgnoreCase(name));
  }
}
