package dev.catchup.connector.kafka;

import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyConnector;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.Field;
import dev.catchup.spi.Options;
import dev.catchup.spi.RowHasher;
import java.io.DataInput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
        new KafkaSettings(options));
  }

  /** The files of {@code topic} in {@code directory}; {@code cluster} supplies fresher heads. */
  record BrokerLog(
      Path directory, String topic, RecordFormat format, @Nullable KafkaSettings cluster)
      implements Copy {
    @Override
    public boolean needsLivenessSignal() {
      return true;
    }

    @Override
    public CopyReader openReader(Set<Integer> shards, RowHasher hasher) {
      return new BrokerLogReader(this, shards, hasher);
    }

    @Override
    public CopyReader resumeReader(Set<Integer> shards, RowHasher hasher, DataInput checkpoint)
        throws IOException {
      BrokerLogReader reader = new BrokerLogReader(this, shards, hasher);
      reader.readCheckpoint(checkpoint);
      return reader;
    }
  }
}
