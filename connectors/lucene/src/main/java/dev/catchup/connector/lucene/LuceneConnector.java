package dev.catchup.connector.lucene;

import dev.catchup.connector.lucene.options.LuceneOptions;
import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyConnector;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.Field;
import dev.catchup.spi.Options;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ViewDefinition;
import java.io.DataInput;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** The copy connector {@code lucene}, which follows the commits of an index on a local disk. */
public final class LuceneConnector implements CopyConnector {
  @Override
  public String getName() {
    return "lucene";
  }

  @Override
  public Copy configure(Options options, List<Field> fields) {
    return new LuceneCopy(LuceneOptions.parseOptions(options, fields, Integer.MAX_VALUE));
  }

  @Override
  public Copy configure(Options options, ViewDefinition view) {
    return new LuceneCopy(
        LuceneOptions.parseOptions(options, view.fields(), view.sourceShardCount()));
  }

  @Override
  public boolean storesValueSets() {
    return true;
  }

  private record LuceneCopy(LuceneOptions options) implements Copy {
    @Override
    public boolean needsLivenessSignal() {
      return true;
    }

    @Override
    public LuceneReader openReader(Set<Integer> shards, RowHasher hasher) throws IOException {
      options.checkShards(shards);
      return new LuceneReader(options, shards, hasher);
    }

    @Override
    public CopyReader resumeReader(Set<Integer> shards, RowHasher hasher, DataInput checkpoint)
        throws IOException {
      LuceneReader reader = openReader(shards, hasher);
      reader.restoreCheckpoint(checkpoint);
      return reader;
    }
  }
}
