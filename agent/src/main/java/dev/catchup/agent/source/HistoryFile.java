package dev.catchup.agent.source;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.source.ChunkPool;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Backs the change history with mapped temporary files, which the kernel can page out. */
final class HistoryFile implements ChunkPool.ExtentSupplier {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryFile.class);
  private static final int EXTENT_BYTE_COUNT = 16 << 20;
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Path path;
  private final LongSupplier maxByteCount;
  private final ByteBuffer zeros = ByteBuffer.allocateDirect(1 << 20);
  private long byteCount;
  private volatile long failureNanos;
  private volatile @Nullable Problem failure;

  HistoryFile(Path dataDirectory, LongSupplier maxByteCount) {
    path = dataDirectory.resolve("history-" + UUID.randomUUID() + ".tmp");
    this.maxByteCount = maxByteCount;
  }

  /** Returns why the history could not grow just now. */
  @Nullable Problem getProblem() {
    return System.nanoTime() - failureNanos < 2 * RETRY_NANOS ? failure : null;
  }

  @Override
  public synchronized Optional<MemorySegment> allocateExtent() {
    boolean isBackingOff = failure != null && System.nanoTime() - failureNanos < RETRY_NANOS;
    if (byteCount >= maxByteCount.getAsLong() || isBackingOff) {
      return Optional.empty();
    }
    // The mapping outlives the file's name, so no crash leaves a file behind.
    try (FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE, DELETE_ON_CLOSE)) {
      // Writing reserves the blocks. A store into a sparse mapping on a full disk would crash.
      while (channel.position() < EXTENT_BYTE_COUNT) {
        channel.write(zeros.clear());
      }
      MemorySegment extent =
          channel.map(FileChannel.MapMode.READ_WRITE, 0, EXTENT_BYTE_COUNT, Arena.ofAuto());
      byteCount += EXTENT_BYTE_COUNT;
      failure = null;
      return Optional.of(extent);
    } catch (IOException e) {
      String detail = "the source agent cannot write " + path + ": " + e;
      LOGGER.warn("{}", detail);
      failureNanos = System.nanoTime();
      failure = new Problem(Reason.DISK_FULL, detail);
      return Optional.empty();
    }
  }
}
