package dev.catchup.connector.rocksdb.log;

import java.io.IOException;

/** States that the files no longer continue what was read, so reading must start again. */
public final class StoreChangedException extends IOException {
  public StoreChangedException(String message) {
    super(message);
  }
}
