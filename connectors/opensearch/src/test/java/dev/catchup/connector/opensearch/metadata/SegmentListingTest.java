package dev.catchup.connector.opensearch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.opensearch.http.RestClient;
import org.junit.jupiter.api.Test;

/** Models an internal refresh after a delete, which only memory pressure causes on a real node. */
class SegmentListingTest {
  @Test
  void seesFlushedInsertThatAnUnrefreshedDeleteOffsets() {
    String segments =
        """
        [{"generation": 0, "num_docs": 1, "deleted_docs": 0, "committed": true, "search": true},
         {"generation": 1, "num_docs": 1, "deleted_docs": 0, "committed": true, "search": false},
         {"generation": 2, "num_docs": 0, "deleted_docs": 1, "committed": false, "search": false}]
        """;
    Replica replica = new Replica("index", "uuid", 0, "node", "node", "history");
    ReplicaStats stats = new ReplicaStats(replica, 2, 2, 1, 1, true, 1, "");

    assertThat(SegmentListing.showsAllDocuments(RestClient.JSON.readTree(segments), stats))
        .isFalse();
  }
}
