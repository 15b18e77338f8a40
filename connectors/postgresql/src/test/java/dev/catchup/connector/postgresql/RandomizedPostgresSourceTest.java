package dev.catchup.connector.postgresql;

import dev.catchup.connector.contract.MapOptions;
import dev.catchup.connector.contract.random.RandomizedSourceContract;
import dev.catchup.connector.contract.random.SourceFixture;
import dev.catchup.connector.contract.random.StoreOperation;
import dev.catchup.spi.source.Source;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** Follows two tables through one durable slot. A backup restores the whole server. */
class RandomizedPostgresSourceTest extends RandomizedSourceContract {
  private static TestServer server;

  @BeforeAll
  static void startServer() throws Exception {
    server = TestServer.startPrimary();
    server.setParameter("max_slot_wal_keep_size", "1GB");
  }

  @AfterAll
  static void stopServer() throws Exception {
    server.close();
  }

  @Override
  protected List<Long> listSeeds() {
    return List.of(1L, 2L, 3L, 119L);
  }

  @Override
  protected SourceFixture createFixture() throws Exception {
    TableFixture fixture =
        new TableFixture(
            new RandomTables(server, List.of("t0", "t1"), "v int", 1),
            listFurtherOperations(server));
    fixture.recreateStore();
    return fixture;
  }

  List<StoreOperation> listFurtherOperations(TestServer primary) {
    return List.of();
  }

  private record TableFixture(RandomTables tables, List<StoreOperation> furtherOperations)
      implements SourceFixture, SourceFixture.Backup {
    @Override
    public Source configureSource() {
      MapOptions options = new MapOptions(Map.of("url", server.getUrl(), "table", "t{shard}"));
      return new PostgresConnector().configure(options, getShardCount());
    }

    @Override
    public int getShardCount() {
      return 2;
    }

    @Override
    public void commitEntry(int shard, String key, String document) throws SQLException {
      server.executeSql(
          document == null
              ? "DELETE FROM t%d WHERE k = '%s'".formatted(shard, key)
              : "INSERT INTO t%d VALUES ('%s', %s) ON CONFLICT (k) DO UPDATE SET v = excluded.v"
                  .formatted(shard, key, document.replaceAll("\\D", "")));
    }

    @Override
    public void recreateStore() throws SQLException {
      tables.createTables();
    }

    @Override
    public List<StoreOperation> listOperations() {
      return Stream.concat(tables.listOperations().stream(), furtherOperations.stream()).toList();
    }

    @Override
    public Optional<StoreOperation.Action> findTruncation() {
      return Optional.of(() -> server.executeSql("TRUNCATE t0, t1"));
    }

    @Override
    public Optional<Backup> findBackup() {
      return Optional.of(this);
    }

    @Override
    public void saveSnapshot() throws Exception {
      server.createBackup();
    }

    @Override
    public void restoreSnapshot() throws Exception {
      server.restoreBackup();
    }

    @Override
    public void close() {}
  }
}
