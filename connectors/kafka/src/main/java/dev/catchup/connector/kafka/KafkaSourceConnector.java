package dev.catchup.connector.kafka;

import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.connector.kafka.source.KafkaSource;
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
    return new KafkaSource(
        new KafkaSettings(options), RecordFormat.parseOptions(options), shardCount);
  }

  @Override
  public boolean hasCrossShardEntries(Options options) {
    return RecordFormat.Name.parseOptions(options) == RecordFormat.Name.DEBEZIUM;
  }

  @Override
  public boolean distinguishesJsonNull(Options options) {
    return RecordFormat.decodesJsonColumns(options);
  }
}
