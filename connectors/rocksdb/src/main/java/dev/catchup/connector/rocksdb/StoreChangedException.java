package dev.catchup.connector.rocksdb;

import java.io.IOException;

/** States that the files no longer continue what was read, so reading must start again. */
final class StoreChangedException extends IOException {
  StoreChangedException(String message) {
    super(message);
  }
}
