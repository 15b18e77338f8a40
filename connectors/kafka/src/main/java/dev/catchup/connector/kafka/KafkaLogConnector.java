package dev.catchup.connector.kafka;

import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.connector.kafka.log.BrokerLog;
import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyConnector;
import dev.catchup.spi.DirectIo;
import dev.catchup.spi.Field;
import dev.catchup.spi.Options;
import dev.catchup.spi.ShardStorage;
import java.util.List;

/** Audits the replicas of a topic in one broker's log directory as a copy of that topic. */
public final class KafkaLogConnector implements CopyConnector {
  @Override
  public String getName() {
    return "kafka-log";
  }

  @Override
  public Copy configure(Options options, List<Field> fields) {
    // By the broker's checkpoint alone, which is up to 5 s old, an intact replica would lag.
    return new BrokerLog(
        options.getPath("path"),
        KafkaSettings.parseTopic(options),
        RecordFormat.parseOptions(options),
        new KafkaSettings(options),
        DirectIo::openChannel);
  }

  @Override
  public ShardStorage getShardStorage() {
    return ShardStorage.LOG_REPLICA;
  }
}
