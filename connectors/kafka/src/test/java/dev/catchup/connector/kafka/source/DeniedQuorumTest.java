package dev.catchup.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.source.SourceRecorder;
import dev.catchup.connector.kafka.TestCluster;
import dev.catchup.connector.kafka.TestTopic;
import dev.catchup.connector.kafka.client.BatchClient;
import dev.catchup.connector.kafka.client.ControllerAnswer;
import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.SourceReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A principal without {@code Describe} on the cluster. */
class DeniedQuorumTest {
  @Test
  void statesHeadsWhileReplicaIsDown(@TempDir Path directory) throws Exception {
    String settings =
        """
        authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
        allow.everyone.if.no.acl.found=true
        """;
    try (TestCluster cluster = new TestCluster(directory, 2, settings)) {
      await().until(() -> cluster.getAdmin().describeCluster().nodes().get().size() == 2);
      TestTopic topic = new TestTopic(cluster, "documents");
      cluster.getTopics().createTopic(new NewTopic(topic.name(), Map.of(0, List.of(0, 1))));
      topic.commitEntry(0, "a", "{}");
      cluster
          .getAdmin()
          .createAcls(
              List.of(
                  createAcl(AclOperation.ALL, AclPermissionType.ALLOW),
                  createAcl(AclOperation.DESCRIBE, AclPermissionType.DENY)))
          .all()
          .get();
      KafkaSettings client = new KafkaSettings(topic.createOptions(Map.of()));
      try (BatchClient probe = client.createBatchClient("test")) {
        await()
            .pollInSameThread()
            .ignoreExceptions()
            .until(
                () ->
                    probe.queryController(client.listBootstrapBrokers().getFirst())
                        instanceof ControllerAnswer.Denied);
      }
      SourceRecorder recorder = new SourceRecorder();
      try (SourceReader reader =
          topic.configureSource(Map.of()).openReader("reader", Set.of(ShardId.of(0)), Map.of())) {
        recorder.readToHead(reader, 0);

        cluster.killBroker(1);

        assertThat(recorder.readToHead(reader, 0).entries).containsExactly("a={}");
      }
    }
  }

  private static AclBinding createAcl(AclOperation operation, AclPermissionType permission) {
    return new AclBinding(
        new ResourcePattern(ResourceType.CLUSTER, Resource.CLUSTER_NAME, PatternType.LITERAL),
        new AccessControlEntry("User:ANONYMOUS", "*", operation, permission));
  }
}
