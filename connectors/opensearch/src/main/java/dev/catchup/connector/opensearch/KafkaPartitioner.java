package dev.catchup.connector.opensearch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.ShardRule;
import org.apache.commons.codec.digest.MurmurHash2;
import org.jspecify.annotations.Nullable;

/**
 * Derives a document's source shard as Kafka's Java producer does, so that no sink has to store it.
 *
 * @param keyTemplate the serialized record key, with a placeholder for the document's ID
 */
record KafkaPartitioner(String keyTemplate, int partitionCount) implements ShardRule {
  private static final String ID_PLACEHOLDER = "{_id}";
  private static final int KAFKA_SEED = 0x9747b28c;

  /** Returns null if {@code partition_count} is absent. */
  static @Nullable KafkaPartitioner parseOptions(Options options) {
    Long count = options.findLong("partition_count").orElse(null);
    if (count == null) {
      return null;
    }
    if (count < 1 || count > Integer.MAX_VALUE) {
      throw new InvalidOptionException(
          "partition_count", "partition_count must be a positive 32-bit integer, but is " + count);
    }
    String template = options.findString("partition_key").orElse(ID_PLACEHOLDER);
    if (!template.contains(ID_PLACEHOLDER)) {
      throw new InvalidOptionException(
          "partition_key", "partition_key must contain {_id}, but is '" + template + "'");
    }
    return new KafkaPartitioner(template, count.intValue());
  }

  int computePartition(String id) {
    byte[] key = keyTemplate.replace(ID_PLACEHOLDER, id).getBytes(UTF_8);
    return (MurmurHash2.hash32(key, key.length, KAFKA_SEED) & Integer.MAX_VALUE) % partitionCount;
  }

  @Override
  public int computeShard(byte[] key) {
    return computePartition(new String(key, UTF_8));
  }

  @Override
  public String describeRule() {
    return ("partition_count %d and partition_key '%s'. Remove both options, so that each key's partition is looked up,"
            + " or set partition_key to the exact bytes of a Kafka key, with {_id} for the record's key")
        .formatted(partitionCount, keyTemplate);
  }
}
