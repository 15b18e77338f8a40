package dev.catchup.integration;

import dev.catchup.connector.kafka.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Runs one Kafka broker for the tests of a class. */
abstract class RealStoreTestBase {
  private static TestCluster kafka;

  @TempDir private Path directory;

  @BeforeAll
  static void startBroker(@TempDir Path brokerDirectory) throws Exception {
    kafka = new TestCluster(brokerDirectory, 1);
  }

  @AfterAll
  static void stopBroker() {
    kafka.close();
  }

  Pipeline createPipeline(StoreKind kind) throws Exception {
    return new Pipeline(kafka, kind, directory);
  }
}
