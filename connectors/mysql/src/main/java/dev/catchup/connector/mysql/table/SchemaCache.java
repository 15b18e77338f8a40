package dev.catchup.connector.mysql.table;

import dev.catchup.connector.mysql.server.Session;
import java.io.IOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the schema of one followed table with one query. A scrub of thousands of small tables
 * would otherwise spend most of its time in the catalog.
 */
public final class SchemaCache {
  private record Entry(Session session, TableSchema schema, long definitionHash) {}

  private static final Pattern SECONDARY_INDEX =
      Pattern.compile("\n  (UNIQUE |FULLTEXT |SPATIAL )?KEY ");

  private @Nullable Entry entry;
  private boolean hasSecondaryIndex;

  /** Returns whether the last definition that was read has an index besides the primary key. */
  public boolean hasSecondaryIndex() {
    return hasSecondaryIndex;
  }

  /** See {@link SchemaReader#readSchema}. */
  public TableSchema readSchema(Session session, TableName name) throws IOException {
    entry = null;
    SchemaReader.Description description = SchemaReader.describeTable(session, name, true);
    hasSecondaryIndex = SECONDARY_INDEX.matcher(description.definition()).find();
    // A question mark may stand for any character of a label that the catalog cannot show.
    if (!description.definition().contains("?")) {
      entry = new Entry(session, description.schema(), Row.hashText(description.definition()));
    }
    return description.schema();
  }

  /** Like {@link #readSchema}, unless {@code session} has read the same definition before. */
  public TableSchema refreshSchema(Session session, TableName name) throws IOException {
    return entry != null
            && entry.session().equals(session)
            && entry.definitionHash() == Row.hashText(SchemaReader.readDefinition(session, name))
        ? entry.schema()
        : readSchema(session, name);
  }
}
