package dev.catchup.connector.opensearch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.CopyConnectorContract;
import dev.catchup.connector.contract.CopyFixture;
import dev.catchup.spi.Copy;
import dev.catchup.spi.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

class OpenSearchContractTest extends CopyConnectorContract {
  @Override
  protected CopyFixture createFixture(Path directory) throws Exception {
    return new IndexFixture();
  }

  private static final class IndexFixture implements CopyFixture {
    private static final String DEFINITION =
        "{\"settings\": {\"number_of_shards\": 2, \"number_of_replicas\": 0}}";

    private final TestCluster cluster = TestCluster.INSTANCE;
    private final String index;

    IndexFixture() throws Exception {
      index = cluster.createIndex(DEFINITION);
    }

    @Override
    public Set<Capability> getCapabilities() {
      return Set.of(
          Capability.MULTIPLE_SHARDS, Capability.STORED_POSITIONS, Capability.STORE_REPLACEMENT);
    }

    @Override
    public Copy configureCopy(List<Field> fields) throws Exception {
      return cluster.configureCopy(
          index, Map.of("position_field", "offset", "shard_field", "partition"), fields);
    }

    @Override
    public void putRecords(List<StoredRecord> records) throws Exception {
      StringBuilder lines = new StringBuilder();
      for (StoredRecord record : records) {
        lines.append(
            """
            {"index": {"_id": "%s"}}
            {"partition": %d, "offset": %d, "title": "%s"}
            """
                .formatted(record.key(), record.shard(), record.position(), record.title()));
      }
      JsonNode response =
          cluster.sendRequest("POST", "/" + index + "/_bulk?refresh", lines.toString());
      assertThat(response.path("errors").asBoolean()).as("%s", response).isFalse();
    }

    @Override
    public void deleteRecord(int shard, String key) throws Exception {
      cluster.sendRequest("DELETE", "/" + index + "/_doc/" + key + "?refresh", "");
    }

    @Override
    public void makeUnreadable() throws Exception {
      cluster.sendRequest("POST", "/" + index + "/_close", "");
    }

    @Override
    public void saveSnapshot() throws Exception {
      String path = "/_snapshot/test/" + index + "?wait_for_completion";
      cluster.sendRequest("PUT", path, "{\"indices\": \"" + index + "\"}");
    }

    @Override
    public void restoreSnapshot() throws Exception {
      makeUnreadable();
      cluster.sendRequest("POST", "/_snapshot/test/" + index + "/_restore?wait_for_completion", "");
    }

    @Override
    public void recreateStore() throws Exception {
      close();
      cluster.sendRequest("PUT", "/" + index, DEFINITION);
    }

    @Override
    public void close() throws Exception {
      cluster.sendRequest("DELETE", "/" + index, "");
    }
  }
}
