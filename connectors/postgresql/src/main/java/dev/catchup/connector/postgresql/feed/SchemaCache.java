package dev.catchup.connector.postgresql.feed;

import dev.catchup.connector.postgresql.table.CatalogVersions;
import dev.catchup.connector.postgresql.table.TableSchema;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The last schema of one table, with its version from {@link CatalogVersions}. It outlives a
 * session, so that a reader of thousands of tables resumes without reading each schema again.
 */
public final class SchemaCache {
  /** {@code serverId} names one run of one server, since a restore repeats transaction IDs. */
  private record Key(String serverId, String version, String publication) {}

  private @Nullable String presentVersion;
  private @Nullable Key key;
  private @Nullable TableSchema schema;

  /**
   * States a version that is recent enough for the reads until the next call. With null, each of
   * them asks the server.
   */
  public void setPresentVersion(@Nullable String version) {
    presentVersion = version;
  }

  Optional<TableSchema> findSchema(String serverId, String publication) {
    return presentVersion != null && new Key(serverId, presentVersion, publication).equals(key)
        ? Optional.ofNullable(schema)
        : Optional.empty();
  }

  /** A schema that is newer than the stated version is harmless, as that version never returns. */
  void putSchema(String serverId, TableSchema newSchema) {
    if (presentVersion != null) {
      key = new Key(serverId, presentVersion, newSchema.publication());
      schema = newSchema;
    }
  }
}
