package dev.catchup.connector.postgresql;

import dev.catchup.connector.contract.random.StoreOperation;
import java.nio.file.Files;
import java.util.List;

/** Two agents with a durable slot each follow a server that is also promoted. */
class RandomizedPostgresPeersTest extends RandomizedPostgresSourceTest {
  @Override
  protected boolean hasPeer() {
    return true;
  }

  @Override
  protected List<Long> listSeeds() {
    return List.of(1L, 2L);
  }

  @Override
  List<StoreOperation> listFurtherOperations(TestServer primary) {
    return List.of(
        new StoreOperation(
            "begin a new timeline",
            () -> {
              primary.stopServer("immediate");
              Files.createFile(primary.getDataDirectory().resolve("standby.signal"));
              primary.startServer();
              primary.executeSql("SELECT pg_promote()");
            }));
  }
}
