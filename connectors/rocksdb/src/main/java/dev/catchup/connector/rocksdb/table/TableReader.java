package dev.catchup.connector.rocksdb.table;

import dev.catchup.connector.rocksdb.key.KeyRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** Reads single SST files with the engine's own table reader. */
public final class TableReader {
  private TableReader() {}

  /** Verifies the checksum of every block of a file, without decoding the data blocks. */
  public static boolean isIntact(Path path, boolean usesDirectIo) throws IOException {
    try (Options options = new Options().setUseDirectReads(usesDirectIo);
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(path.toString());
      reader.verifyChecksum();
      return true;
    } catch (RocksDBException e) {
      EngineErrors.requireDamage(e);
      return false;
    }
  }

  /** Visits the readable keys in {@code range}, and returns the ranges that are not readable. */
  public static List<KeyRange> readKeys(
      Path path, boolean usesDirectIo, KeyRange range, Consumer<byte[]> consumer)
      throws IOException {
    try (Options options = new Options().setUseDirectReads(usesDirectIo);
        SstFileReader reader = new SstFileReader(options);
        ReadOptions readOptions = new ReadOptions().setFillCache(false)) {
      reader.open(path.toString());
      return new RangeReader<>(() -> reader.newIterator(readOptions), SstFileReaderIterator::key)
          .readRange(range, (key, _) -> consumer.accept(key));
    } catch (RocksDBException e) {
      EngineErrors.requireDamage(e);
      return List.of(range);
    }
  }
}
