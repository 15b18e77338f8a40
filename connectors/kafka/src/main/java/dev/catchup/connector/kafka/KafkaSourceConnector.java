package dev.catchup.connector.kafka;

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
    KafkaSettings settings = new KafkaSettings(options);
    return (readerName, shards, resumePoints) ->
        new KafkaSourceReader(settings, "catchup-" + readerName, shards, resumePoints);
  }
}
