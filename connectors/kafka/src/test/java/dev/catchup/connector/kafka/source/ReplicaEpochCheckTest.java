package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import dev.catchup.connector.kafka.client.KafkaSettings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Broker 1 leads the partition, and broker 2 is its other replica. */
class ReplicaEpochCheckTest extends TopicTestBase {
  private KafkaSettings settings;
  private TopicPartition partition;
  private Uuid topicId;
  private int leaderEpoch;

  @BeforeEach
  void awaitConfirmedLeader() throws Exception {
    useNewTopic(List.of(1, 2), Map.of());
    partition = new TopicPartition(topic, 0);
    settings = new KafkaSettings(getTopic().createOptions(Map.of("properties", LONG_TIMEOUTS)));
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .until(
            () -> {
              describePartition();
              return isConfirmed(topicId, getBroker(2));
            });
  }

  @Test
  void confirmsNothingUnlessEachReplicaHasThePartition() throws Exception {
    assertThat(isConfirmed(Uuid.randomUuid(), getBroker(2))).as("another topic ID").isFalse();
    assertThat(isConfirmed(topicId, getBroker(0))).as("no replica").isFalse();
  }

  @Test
  void confirmsNothingAfterReplicaIsElected() throws Exception {
    var reassignment = Optional.of(new NewPartitionReassignment(List.of(2)));
    admin.alterPartitionReassignments(Map.of(partition, reassignment)).all().get();

    await().atMost(TIMEOUT).pollInSameThread().until(() -> !isConfirmed(topicId, getBroker(2)));
    int previousEpoch = leaderEpoch;
    describePartition();
    assertThat(leaderEpoch).isGreaterThan(previousEpoch);
  }

  private boolean isConfirmed(Uuid id, Node replica) throws Exception {
    var route =
        new PartitionRoute(
            partition, id, 2, getBroker(1), leaderEpoch, List.of(replica), List.of());
    try (LeaderReader reader = new LeaderReader(settings, "test", replica, false)) {
      return reader
                  .readPartitions(List.of(new ReadRequest.CheckEpoch(route, replica)), 1 << 20)
                  .get(partition)
              instanceof ReadResult.EpochChecked checked
          && !checked.hasLaterEpoch();
    }
  }

  private void describePartition() throws Exception {
    try (var client = settings.createBatchClient("test")) {
      var request = new MetadataRequest.Builder(List.of(topic), false);
      var response = (MetadataResponse) client.sendRequest(getBroker(2), request);
      var metadata = response.topicMetadata().iterator().next();
      topicId = metadata.topicId();
      metadata.partitionMetadata().stream()
          .filter(each -> each.topicPartition.equals(partition))
          .forEach(each -> leaderEpoch = each.leaderEpoch.orElseThrow());
    }
  }

  private Node getBroker(int id) {
    String address = Splitter.on(',').splitToList(cluster.getBootstrapServers()).get(id);
    return new Node(id, Utils.getHost(address), Utils.getPort(address));
  }
}
