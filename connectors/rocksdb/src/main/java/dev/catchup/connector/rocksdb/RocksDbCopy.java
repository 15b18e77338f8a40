package dev.catchup.connector.rocksdb;

import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.RowHasher;
import java.io.DataInput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A configured RocksDB database.
 *
 * @param watermarkLayout null if the database stores no watermarks
 */
record RocksDbCopy(
    Path directory,
    KeyLayout rowLayout,
    String positionField,
    @Nullable KeyLayout watermarkLayout,
    boolean isWatermarkNextToRead)
    implements Copy {
  @Override
  public boolean needsLivenessSignal() {
    return true;
  }

  @Override
  public CopyReader openReader(Set<Integer> shards, RowHasher hasher) throws IOException {
    return new RocksDbReader(this, shards, hasher, null);
  }

  @Override
  public CopyReader resumeReader(Set<Integer> shards, RowHasher hasher, DataInput checkpoint)
      throws IOException {
    return new RocksDbReader(this, shards, hasher, ReaderCheckpoint.read(checkpoint));
  }

  KeySpace createKeySpace(Set<Integer> shards) throws IOException {
    return new KeySpace(rowLayout, watermarkLayout, shards);
  }
}
