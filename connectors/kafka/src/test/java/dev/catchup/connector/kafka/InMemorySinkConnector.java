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
import dev.catchup.spi.ShardRule;
import dev.catchup.spi.ShardStorage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.Utils;

/**
 * A sink table with one string field, and neither positions nor a watermark. A row's shard follows
 * from the option {@code partition_count}, or else from {@link #SHARDS_BY_KEY}, or is 0.
 */
public final class InMemorySinkConnector implements CopyConnector, Copy {
  static final Map<String, String> TITLES_BY_KEY = new ConcurrentHashMap<>();

  static final Map<String, Integer> SHARDS_BY_KEY = new ConcurrentHashMap<>();

  record Partitioner(int partitionCount) implements ShardRule {
    @Override
    public int computeShard(byte[] key) {
      return Utils.toPositive(Utils.murmur2(key)) % partitionCount;
    }

    @Override
    public String describeRule() {
      return "partition_count " + partitionCount;
    }
  }

  private ShardRule rule;

  @Override
  public Optional<ShardRule> findShardRule(Options options) {
    return options.findLong("partition_count").map(count -> new Partitioner(count.intValue()));
  }

  @Override
  public ShardStorage getShardStorage() {
    return ShardStorage.SHARED;
  }

  @Override
  public String getName() {
    return "memory";
  }

  @Override
  public Copy configure(Options options, List<Field> fields) {
    InMemorySinkConnector copy = new InMemorySinkConnector();
    copy.rule = findShardRule(options).orElse(null);
    return copy;
  }

  @Override
  public boolean needsLivenessSignal() {
    return false;
  }

  @Override
  public CopyReader openReader(Set<Integer> shards, RowHasher hasher) {
    return new Reader(shards, hasher);
  }

  private final class Reader implements CopyReader {
    private final Set<Integer> shards;
    private final RowHasher hasher;
    private Map<String, String> deliveredTitles;

    Reader(Set<Integer> shards, RowHasher hasher) {
      this.shards = shards;
      this.hasher = hasher;
    }

    @Override
    public void readChanges(CopySink sink) {
      Map<String, String> titles = Map.copyOf(TITLES_BY_KEY);
      if (!titles.equals(deliveredTitles)) {
        deliveredTitles = titles;
        shards.forEach(sink::resetShard);
        titles.forEach(
            (key, title) ->
                sink.putRecord(
                    rule == null
                        ? SHARDS_BY_KEY.getOrDefault(key, 0)
                        : rule.computeShard(key.getBytes(UTF_8)),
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
