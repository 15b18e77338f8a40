package dev.catchup.connector.kafka.log;

import dev.catchup.connector.kafka.client.KafkaSettings;
import dev.catchup.connector.kafka.format.RecordFormat;
import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.RowHasher;
import java.io.DataInput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The files of {@code topic} in {@code directory}; {@code cluster} supplies fresher heads. */
public record BrokerLog(
    Path directory,
    String topic,
    RecordFormat format,
    @Nullable KafkaSettings cluster,
    ChannelOpener disk)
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
