package dev.catchup.agent.source;

import static java.util.Objects.requireNonNull;

import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.core.source.ChunkPool;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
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
  private static final byte[] ZEROS = new byte[256 << 10];

  private final Path path;
  private final LongSupplier maxByteCount;

  /** Only the collector unmaps a file, so its blocks are freed by truncating it. */
  private final Map<MemorySegment, RandomAccessFile> filesByExtent = new ConcurrentHashMap<>();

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
    long byteCount = (long) filesByExtent.size() * EXTENT_BYTE_COUNT;
    if (byteCount >= maxByteCount.getAsLong() || isBackingOff) {
      return Optional.empty();
    }
    try {
      MemorySegment extent = mapFile(new RandomAccessFile(path.toFile(), "rw"));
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

  @Override
  public void releaseExtent(MemorySegment extent) {
    try (RandomAccessFile file = requireNonNull(filesByExtent.remove(extent))) {
      file.setLength(0);
    } catch (IOException e) {
      LOGGER.warn("Cannot truncate {}: {}", path, e.toString());
    }
  }

  private MemorySegment mapFile(RandomAccessFile file) throws IOException {
    try {
      Files.delete(path); // So no crash leaves a file behind.
      // Writing reserves the blocks. A store into a sparse mapping on a full disk would crash.
      while (file.getFilePointer() < EXTENT_BYTE_COUNT) {
        file.write(ZEROS);
      }
      MemorySegment extent =
          file.getChannel()
              .map(FileChannel.MapMode.READ_WRITE, 0, EXTENT_BYTE_COUNT, Arena.ofAuto());
      filesByExtent.put(extent, file);
      return extent;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }
}
