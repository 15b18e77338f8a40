package dev.catchup.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyConnector;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.Field;
import dev.catchup.spi.Options;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowHasher;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A sink table with one shard and one string field, and neither positions nor a watermark. */
public final class InMemorySinkConnector implements CopyConnector, Copy {
  static final Map<String, String> TITLES_BY_KEY = new ConcurrentHashMap<>();

  @Override
  public String getName() {
    return "memory";
  }

  @Override
  public Copy configure(Options options, List<Field> fields) {
    return this;
  }

  @Override
  public boolean needsLivenessSignal() {
    return false;
  }

  @Override
  public CopyReader openReader(Set<Integer> shards, RowHasher hasher) {
    return new Reader(hasher);
  }

  private static final class Reader implements CopyReader {
    private final RowHasher hasher;
    private Map<String, String> deliveredTitles;

    Reader(RowHasher hasher) {
      this.hasher = hasher;
    }

    @Override
    public void readChanges(CopySink sink) {
      Map<String, String> titles = Map.copyOf(TITLES_BY_KEY);
      if (!titles.equals(deliveredTitles)) {
        deliveredTitles = titles;
        sink.resetShard(0);
        titles.forEach(
            (key, title) ->
                sink.putRecord(
                    0,
                    hasher.hashKey(key.getBytes(UTF_8), 0, key.length()),
                    Positions.NONE,
                    hasher.hashString(0, title)));
      }
    }

    @Override
    public ScrubStep scrubStorage(long maxByteCount) {
      return new ScrubStep(1, 1, true);
    }

    @Override
    public void listKeys(int shard, Consumer<byte[]> consumer) {
      TITLES_BY_KEY.keySet().forEach(key -> consumer.accept(key.getBytes(UTF_8)));
    }

    @Override
    public void close() {}
  }
}
