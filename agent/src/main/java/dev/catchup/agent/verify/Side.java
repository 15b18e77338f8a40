package dev.catchup.agent.verify;

import com.google.common.util.concurrent.RateLimiter;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.verify.RowHashReader;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The reader of the source or of the copy, with its pace. Thread-safe. */
record Side(boolean isSource, RowHashReader reader, @Nullable RateLimiter byteLimiter) {

  /** Begins the detail of each failure of the source. */
  static final String SOURCE_PREFIX = "the source: ";

  static Side create(boolean isSource, RowHashReader reader, VerifySettings settings) {
    return new Side(
        isSource,
        reader,
        settings.isPaced() ? RateLimiter.create((double) (settings.mibPerSecond() << 20)) : null);
  }

  String getName() {
    return isSource ? "source" : "copy";
  }

  /** Runs a step of {@code scan}, and then waits as long as the pace requires. */
  long runStep(RowHashReader.Scan scan, RowHashReader.RowConsumer consumer) throws IOException {
    long startNanos = System.nanoTime();
    long byteCount = scan.runStep(consumer);
    if (byteLimiter != null && byteCount > 0) {
      // The order of a key may cost a random read for each row, which no count of bytes shows.
      LockSupport.parkNanos(System.nanoTime() - startNanos);
      byteLimiter.acquire(Math.clamp(byteCount, 1, Integer.MAX_VALUE));
    }
    return byteCount;
  }

  /** Returns a hash other than 0, which stands for an absent row. */
  static long markPresent(long rowHash) {
    return rowHash | 1;
  }

  /**
   * Runs {@code scan} to its end, and returns the hash of each of {@code keyHashes} that it has.
   *
   * @param addsRows whether a key's rows add up. Two lookups may both select one row
   */
  Long2LongOpenHashMap readHashes(RowHashReader.Scan scan, LongSet keyHashes, boolean addsRows)
      throws IOException {
    Long2LongOpenHashMap hashesByKey = new Long2LongOpenHashMap();
    RowHashReader.RowConsumer consumer =
        (_, _, keyHash, rowHash) -> {
          if (keyHashes.contains(keyHash)) {
            hashesByKey.put(
                keyHash, markPresent(rowHash) + (addsRows ? hashesByKey.get(keyHash) : 0));
          }
        };
    readRows(scan, consumer);
    return hashesByKey;
  }

  /** Runs {@code scan} to its end, and closes it. */
  void readRows(RowHashReader.Scan scan, RowHashReader.RowConsumer consumer) throws IOException {
    try (scan) {
      for (boolean hasSteps = true; hasSteps; ) {
        hasSteps = runStep(scan, consumer) >= 0;
      }
    }
  }

  /** See {@link RowHashReader#readPosition}. */
  OptionalLong readPosition(ShardId shard) throws SideException {
    return runRead(_ -> reader.readPosition(shard));
  }

  /** One use of the reader. */
  interface Read<T> {
    T run(RowHashReader reader) throws IOException;
  }

  <T> T runRead(Read<T> read) throws SideException {
    try {
      return read.run(reader);
    } catch (IOException e) {
      throw new SideException(describeFailure(e), e);
    }
  }

  private Problem describeFailure(IOException failure) {
    Reason reason =
        failure instanceof ConfigurationMismatchException
            ? Reason.CONFIGURATION_MISMATCH
            : isSource ? Reason.SOURCE_UNREACHABLE : Reason.COPY_UNREADABLE;
    return new Problem(reason, (isSource ? SOURCE_PREFIX : "the copy: ") + failure.getMessage());
  }
}
