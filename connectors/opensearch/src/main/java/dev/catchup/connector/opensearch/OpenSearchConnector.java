package dev.catchup.connector.opensearch;

import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyConnector;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.Field;
import dev.catchup.spi.InvalidOptionException;
import dev.catchup.spi.Options;
import dev.catchup.spi.RowHasher;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Audits one replica of each shard of an OpenSearch index. */
public final class OpenSearchConnector implements CopyConnector {
  @Override
  public String getName() {
    return "opensearch";
  }

  @Override
  public Copy configure(Options options, List<Field> fields) {
    String index = options.getString("index");
    if (!index.matches("[^_\\s*,/:?#][^\\s*,/:?#]*")) {
      throw new InvalidOptionException(
          "index", "index must be the name of one index or alias, but is '" + index + "'");
    }
    long replica = options.findLong("replica").orElse(0L);
    if (replica < 0) {
      throw new InvalidOptionException("replica", "replica must be 0 or more, but is " + replica);
    }
    return new IndexCopy(
        Endpoint.parseOptions(options),
        index,
        replica,
        DocumentFormat.parseOptions(options, fields));
  }

  /** The options of one copy; {@code replica} is 0 for the primaries. */
  record IndexCopy(Endpoint endpoint, String index, long replica, DocumentFormat format)
      implements Copy {
    @Override
    public boolean needsLivenessSignal() {
      return false;
    }

    @Override
    public CopyReader openReader(Set<Integer> shards, RowHasher hasher) throws IOException {
      if (format.shardField() == null
          && format.partitioner() == null
          && !shards.equals(Set.of(0))) {
        throw new IOException(
            "partition_count or shard_field is required to audit the shards " + shards);
      }
      return new IndexReader(this, shards, hasher);
    }
  }
}
