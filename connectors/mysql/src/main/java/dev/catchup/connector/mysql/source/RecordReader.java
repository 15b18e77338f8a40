package dev.catchup.connector.mysql.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.connector.mysql.server.HostSelector;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.connector.mysql.table.Row;
import dev.catchup.connector.mysql.table.SchemaReader;
import dev.catchup.connector.mysql.table.TableLocator;
import dev.catchup.connector.mysql.table.TableName;
import dev.catchup.connector.mysql.table.TableSchema;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.CurrentRecordLookup;
import dev.catchup.spi.source.SourceEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Looks up rows of the primary. */
final class RecordReader implements CurrentRecordLookup.Reader {
  /** {@code definition} is the table's SHOW CREATE TABLE from before {@code schema} was read. */
  private record CachedSchema(Session session, String definition, TableSchema schema) {}

  /** The next value of the counter, which changes with each insert. */
  private static final Pattern AUTO_INCREMENT =
      Pattern.compile("(\n\\) ENGINE=InnoDB) AUTO_INCREMENT=\\d+");

  private final HostSelector hosts;
  private final TableLocator locator;

  /** Reading a schema takes the server ten times as long as a lookup. */
  private final Map<ShardId, CachedSchema> schemasByShard = new HashMap<>();

  RecordReader(HostSelector hosts, TableLocator locator) {
    this.hosts = hosts;
    this.locator = locator;
  }

  @Override
  public List<SourceEntry> readRecords(ShardId shard, List<byte[]> keys) throws IOException {
    Session session = hosts.getSession();
    Set<String> names =
        keys.stream().map(key -> new String(key, UTF_8)).collect(Collectors.toSet());
    Map<String, byte[]> documents = new HashMap<>();
    for (Row row : readSchema(session, shard).readRows(session, names)) {
      documents.put(new String(row.key(), UTF_8), row.document());
    }
    return keys.stream()
        .map(key -> new SourceEntry(Positions.NONE, key, documents.get(new String(key, UTF_8)), 0))
        .toList();
  }

  @Override
  public void close() {
    hosts.close();
  }

  private TableSchema readSchema(Session session, ShardId shard) throws IOException {
    TableName name = locator.locateTable(shard);
    String definition =
        AUTO_INCREMENT
            .matcher(session.queryRows("SHOW CREATE TABLE " + name.formatSql()).getFirst().get(1))
            .replaceFirst("$1");
    CachedSchema cached = schemasByShard.get(shard);
    if (cached == null
        || !cached.session().equals(session)
        || !cached.definition().equals(definition)) {
      cached = new CachedSchema(session, definition, SchemaReader.readSchema(session, name));
      schemasByShard.put(shard, cached);
    }
    return cached.schema();
  }
}
