package dev.catchup.connector.kafka;

import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.connector.kafka.source.KafkaSourceReader;
import dev.catchup.spi.Options;
import dev.catchup.spi.Source;
import dev.catchup.spi.SourceConnector;

/** Reads a Kafka topic whose partition N is shard N. */
public final class KafkaSourceConnector implements SourceConnector {
  @Override
  public String getName() {
    return "kafka";
  }

  @Override
  public Source configure(Options options) {
    return configure(options, Integer.MAX_VALUE);
  }

  @Override
  public Source configure(Options options, int shardCount) {
    RecordFormat format = RecordFormat.parseOptions(options);
    KafkaSettings settings = new KafkaSettings(options);
    return (readerName, shards, resumePoints) ->
        new KafkaSourceReader(
            settings, format, shardCount, "catchup-" + readerName, shards, resumePoints);
  }

  @Override
  public boolean hasCrossShardEntries(Options options) {
    return RecordFormat.parseOptions(options).hasTruncations();
  }
}
