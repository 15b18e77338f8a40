package dev.catchup.connector.lucene.file;

import java.io.IOException;
import java.util.Optional;

/** Contains the failures of Lucene's decoders, which trust their input. */
public final class Decoding {
  public interface Operation<T> {
    T run() throws IOException;
  }

  private Decoding() {}

  /**
   * Runs {@code operation}, and reports any failure as an {@link IOException}. A damaged length
   * causes an {@link OutOfMemoryError}, and a truncated mapped file an {@link InternalError}.
   */
  public static <T> T runChecked(Operation<T> operation) throws IOException {
    try {
      return operation.run();
    } catch (RuntimeException | AssertionError | OutOfMemoryError | InternalError e) {
      throw new IOException("cannot decode the index: " + e, e);
    }
  }

  /** Returns the result of {@code operation}, or empty if its input cannot be decoded. */
  public static <T> Optional<T> tryRun(Operation<T> operation) {
    try {
      return Optional.of(runChecked(operation));
    } catch (IOException undecodable) {
      return Optional.empty();
    }
  }
}
