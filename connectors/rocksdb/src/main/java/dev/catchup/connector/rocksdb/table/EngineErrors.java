package dev.catchup.connector.rocksdb.table;

import java.io.IOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies the errors of the RocksDB library. */
final class EngineErrors {
  private EngineErrors() {}

  /**
   * Returns normally if {@code error} states that stored bytes are corrupt or gone.
   *
   * @throws IOException for any other error, such as a denied permission, which says nothing about
   *     the data
   */
  static void requireDamage(RocksDBException error) throws IOException {
    Status status = error.getStatus();
    boolean isCorruption = status != null && status.getCode() == Status.Code.Corruption;
    // The Java binding has no subcode for a missing file.
    if (!isCorruption && !String.valueOf(error.getMessage()).contains("No such file")) {
      throw wrapError(error);
    }
  }

  static IOException wrapError(RocksDBException error) {
    return new IOException("RocksDB read failed: " + error.getMessage(), error);
  }
}
