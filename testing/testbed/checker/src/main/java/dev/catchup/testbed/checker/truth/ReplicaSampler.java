package dev.catchup.testbed.checker.truth;

import dev.catchup.testbed.checker.RunSpec;
import dev.catchup.testbed.common.events.MonotonicClock;
import dev.catchup.testbed.common.events.RunEvent;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/**
 * Asks one broker for the log end offsets of its replicas, with a replica ID that followers answer.
 */
final class ReplicaSampler {
  private static final short REQUEST_VERSION = 7;

  private final RunSpec spec;
  private final int brokerIndex;
  private final AckTimes ackTimes;
  private final Consumer<RunEvent> events;
  private final ListOffsetsRequest request;
  private long lastRequestTime = Limits.BEFORE_RUN;
  private boolean wasTrailing;

  ReplicaSampler(RunSpec spec, int brokerIndex, AckTimes ackTimes, Consumer<RunEvent> events) {
    this.brokerIndex = brokerIndex;
    this.ackTimes = ackTimes;
    this.events = events;
    this.spec = spec;
    List<ListOffsetsPartition> partitions =
        IntStream.range(0, spec.shardCount())
            .mapToObj(
                shard ->
                    new ListOffsetsPartition()
                        .setPartitionIndex(shard)
                        .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP))
            .toList();
    request =
        ListOffsetsRequest.Builder.forReplica(
                REQUEST_VERSION, ListOffsetsRequest.DEBUGGING_REPLICA_ID)
            .setTargetTimes(
                List.of(new ListOffsetsTopic().setName(spec.topic()).setPartitions(partitions)))
            .build(REQUEST_VERSION);
  }

  /** Records an event if a replica lacks an acknowledged entry, or did so in the last sample. */
  void sampleReplicas() {
    long requestTime = MonotonicClock.getNanos();
    long[] heads = ackTimes.listHeads();
    Map<Integer, Long> endOffsets = new HashMap<>();
    try {
      for (var partition : sendRequest().topics().getFirst().partitions()) {
        if (partition.errorCode() == Errors.NONE.code()
            && partition.offset() >= 0
            && partition.offset() <= heads[partition.partitionIndex()]) {
          endOffsets.put(partition.partitionIndex(), partition.offset());
        }
      }
    } catch (IOException _) {
      // A broker that does not answer has no replica that is known to trail.
    }
    if (wasTrailing || !endOffsets.isEmpty()) {
      events.accept(
          new RunEvent.SourceReplicasSampled(
              lastRequestTime, MonotonicClock.getNanos(), brokerIndex, endOffsets));
    }
    wasTrailing = !endOffsets.isEmpty();
    lastRequestTime = requestTime;
  }

  private ListOffsetsResponse sendRequest() throws IOException {
    try (BrokerConnection connection = new BrokerConnection(spec, brokerIndex)) {
      return (ListOffsetsResponse) connection.sendRequest(request);
    }
  }
}
