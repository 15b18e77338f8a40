package dev.catchup.connector.kafka;

import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.spi.Options;
import dev.catchup.spi.WatermarkConnector;
import dev.catchup.spi.WatermarkSource;

/** Takes the committed offsets of a consumer group as the watermarks of the copy that it writes. */
public final class KafkaWatermarkConnector implements WatermarkConnector {
  @Override
  public String getName() {
    return "kafka";
  }

  @Override
  public WatermarkSource configure(Options options) {
    KafkaSettings settings = new KafkaSettings(options);
    String group = options.getString("group");
    return shards -> new GroupOffsetReader(settings, group, shards);
  }
}
