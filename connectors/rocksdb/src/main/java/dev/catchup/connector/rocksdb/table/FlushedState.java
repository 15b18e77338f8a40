package dev.catchup.connector.rocksdb.table;

import dev.catchup.connector.rocksdb.key.Bytes;
import dev.catchup.connector.rocksdb.key.KeyRange;
import dev.catchup.connector.rocksdb.log.WriterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** The flushed entries that are readable both through the page cache and from disk. */
public final class FlushedState implements AutoCloseable {
  private final StoreSnapshot cache;
  private final StoreSnapshot disk;
  private final List<KeyRange> diskRanges;

  /** Takes as {@code diskRanges} those in which the page cache hides damage on disk. */
  public FlushedState(
      Path directory, Path diskDirectory, List<KeyRange> diskRanges, WriterOptions options)
      throws IOException {
    this.diskRanges = diskRanges;
    cache = StoreSnapshot.openFlushedState(directory, options, false);
    try {
      disk =
          diskRanges.isEmpty()
              ? cache
              : StoreSnapshot.openFlushedState(diskDirectory, options, true);
    } catch (IOException e) {
      cache.close();
      throw e;
    }
  }

  /** Like {@link StoreSnapshot#readRange}, but may repeat an entry. */
  public boolean readRange(KeyRange range, BiConsumer<byte[], byte[]> consumer) throws IOException {
    boolean isCacheIntact =
        cache.readRange(
            range,
            (key, value) -> {
              if (!isInDiskRange(key)) {
                consumer.accept(key, value);
              }
            });
    boolean isIntact = isCacheIntact;
    for (KeyRange diskRange : diskRanges) {
      if (diskRange.overlapsRange(range)) {
        isIntact &=
            disk.readRange(
                diskRange.intersectRange(range),
                (key, value) -> {
                  if (isCacheIntact || cache.isReadable(key)) {
                    consumer.accept(key, value);
                  }
                });
      }
    }
    return isIntact;
  }

  /** Like {@link StoreSnapshot#readKey}. */
  public boolean readKey(byte[] key, BiConsumer<byte[], byte[]> consumer) throws IOException {
    return (!isInDiskRange(key) || disk.readKey(key, (_, _) -> {})) && cache.readKey(key, consumer);
  }

  public Set<String> getMissingFileNames() {
    Set<String> names = new HashSet<>(cache.getMissingFileNames());
    names.addAll(disk.getMissingFileNames());
    return names;
  }

  @Override
  public void close() {
    cache.close();
    if (!diskRanges.isEmpty()) {
      disk.close();
    }
  }

  private boolean isInDiskRange(byte[] key) {
    for (KeyRange range : diskRanges) {
      if (range.containsKey(Bytes.wrap(key))) {
        return true;
      }
    }
    return false;
  }
}
