package com.example.jsonfiles;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyConnector;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.Options;
import dev.catchup.spi.Field;
import dev.catchup.spi.RowHasher;

/** Audits a directory that holds each record of a one-shard view as the file {@code KEY.json}. */
public final class JsonFilesConnector implements CopyConnector {
  @Override
  public String getName() {
    return "json-files";
  }

  @Override
  public Copy configure(Options options, List<Field> fields) {
    return new DirectoryCopy(
        options.getPath("path"), options.findString("position_field").orElse("_position"));
  }

  private record DirectoryCopy(Path directory, String positionField) implements Copy {
    @Override
    public boolean needsLivenessSignal() {
      return true;
    }

    @Override
    public CopyReader openReader(Set<Integer> shards, RowHasher hasher) throws IOException {
      if (!shards.equals(Set.of(0))) {
        throw new IOException("json-files supports only shard 0, but shards is " + shards);
      }
      return new DirectoryReader(directory, hasher, positionField);
    }
  }
}
