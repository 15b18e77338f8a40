package dev.catchup.connector.kafka;

import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.connector.kafka.source.BrokerBudgets;
import dev.catchup.connector.kafka.source.KafkaSource;
import dev.catchup.spi.Options;
import dev.catchup.spi.ReadBudget;
import dev.catchup.spi.Source;
import dev.catchup.spi.SourceConnector;
import java.util.Set;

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
        new KafkaSettings(options),
        RecordFormat.parseOptions(options),
        shardCount,
        new BrokerBudgets(ReadBudget.parseRate(options), 1));
  }

  /** The history ID names the topic, whichever brokers serve it. */
  @Override
  public Set<String> listAccessOptionNames() {
    return Set.of(
        "bootstrap_servers",
        ReadBudget.OPTION_NAME,
        "properties",
        "schema_registry_username",
        "schema_registry_password");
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
