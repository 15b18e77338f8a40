package dev.catchup.connector.postgresql.integrity;

import dev.catchup.spi.ScrubCoverage;
import dev.catchup.spi.ScrubCoverage.Check;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The functions for page and index checks that the role may call, by their qualified names.
 *
 * @param pageFunction null without the function or the privilege
 * @param indexFunction null without the extension or the privilege
 */
record CheckFunctions(
    boolean hasDataChecksums, @Nullable String pageFunction, @Nullable String indexFunction) {
  static final CheckFunctions NONE = new CheckFunctions(false, null, null);

  private static final String PAGE_FUNCTION_NAME = "catchup_list_damaged_pages";

  /** Only a superuser's function counts: any role could create another with the same name. */
  private static final String QUERY =
      """
      WITH permitted AS (
        SELECT proname, proargtypes::text, format('%%s.%%I', pronamespace::regnamespace, proname) AS name
        FROM pg_proc JOIN pg_roles r ON r.oid = proowner
        WHERE proname IN ('%s', 'bt_index_check') AND rolsuper
          AND has_function_privilege(pg_proc.oid, 'EXECUTE')
          AND has_schema_privilege(pronamespace, 'USAGE'))
      SELECT current_setting('data_checksums') = 'on',
        (SELECT min(name) FROM permitted WHERE proname = '%1$s' AND proargtypes = '2205 20 20'),
        (SELECT min(name) FROM permitted WHERE proname = 'bt_index_check' AND proargtypes = '2205 16')
      """
          .formatted(PAGE_FUNCTION_NAME);

  static CheckFunctions readFunctions(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet result = statement.executeQuery(QUERY);
      result.next();
      return new CheckFunctions(result.getBoolean(1), result.getString(2), result.getString(3));
    }
  }

  boolean permitsPageCheck() {
    return hasDataChecksums && pageFunction != null;
  }

  /** {@code unsupportedIndexes} have a type that amcheck cannot compare with its table. */
  ScrubCoverage describeCoverage(List<StoredRelation> unsupportedIndexes, String lookupDetail) {
    StringJoiner detail = new StringJoiner("; ");
    if (!permitsPageCheck()) {
      detail.add(
          "the page check needs "
              + (hasDataChecksums ? "EXECUTE on " + PAGE_FUNCTION_NAME : "data_checksums"));
    }
    if (indexFunction == null) {
      detail.add(
          "without EXECUTE on bt_index_check, each scrub looks up only some rows through the indexes"
              + lookupDetail);
    } else if (!unsupportedIndexes.isEmpty()) {
      StoredRelation index = unsupportedIndexes.getFirst();
      detail.add(
          "only B-tree indexes are checked, and %s is a %s index"
                  .formatted(index.name(), index.indexMethod())
              + lookupDetail);
    }
    return new ScrubCoverage(
        permitsPageCheck() ? Check.CHECKED : Check.UNCHECKED,
        indexFunction != null && unsupportedIndexes.isEmpty() ? Check.CHECKED : Check.UNCHECKED,
        detail.toString());
  }
}
