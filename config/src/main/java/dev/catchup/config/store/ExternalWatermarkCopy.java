package dev.catchup.config.store;

import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopyReader.ScrubStep;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.PartialWatermarksException;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.WatermarkSource;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A copy whose watermarks come from its {@code watermark_source}, not from its own store.
 *
 * @param lastState that of the last closed reader
 */
record ExternalWatermarkCopy(
    Copy copy, WatermarkSource watermarkSource, AtomicReference<PendingWatermarks.State> lastState)
    implements Copy {
  /**
   * How long a new reader waits for its first visible watermark. After that the copy claims nothing
   * until it has one, so that a store which refreshes or flushes rarely is judged by its contents.
   */
  private static final Duration FIRST_WATERMARK_TIMEOUT = Duration.ofSeconds(5);

  private static final String FAILURE_PREFIX = "cannot read the watermark_source: ";

  ExternalWatermarkCopy(Copy copy, WatermarkSource watermarkSource) {
    this(copy, watermarkSource, new AtomicReference<>(PendingWatermarks.State.EMPTY));
  }

  @Override
  public boolean needsLivenessSignal() {
    return copy.needsLivenessSignal();
  }

  @Override
  public boolean hasSharedWatermark() {
    return watermarkSource.hasSharedWatermark();
  }

  @Override
  public List<String> listNotes() {
    return Stream.concat(copy.listNotes().stream(), watermarkSource.listNotes().stream()).toList();
  }

  @Override
  public List<String> checkStore() throws IOException {
    return Stream.concat(copy.checkStore().stream(), watermarkSource.checkStore().stream())
        .toList();
  }

  @Override
  public CopyReader openReader(Set<Integer> shards, RowHasher hasher) throws IOException {
    return new Reader(
        copy.openReader(shards, hasher), shards, Objects.requireNonNull(lastState.get()));
  }

  @Override
  public CopyReader resumeReader(Set<Integer> shards, RowHasher hasher, DataInput checkpoint)
      throws IOException {
    CopyReader storeReader = copy.resumeReader(shards, hasher, checkpoint);
    try {
      return new Reader(storeReader, shards, WatermarkCheckpoint.readState(checkpoint));
    } catch (IOException e) {
      storeReader.close();
      throw e;
    }
  }

  private final class Reader implements CopyReader {
    private final CopyReader storeReader;
    private final Set<Integer> shards;
    private final PendingWatermarks pendingWatermarks = new PendingWatermarks();
    private WatermarkSource.@Nullable Reader watermarkReader;
    private OptionalLong firstReadNanos = OptionalLong.empty();

    Reader(CopyReader storeReader, Set<Integer> shards, PendingWatermarks.State state) {
      pendingWatermarks.restoreState(state);
      this.storeReader = storeReader;
      this.shards = shards;
    }

    /** Reads the watermarks first, so that the rows are at least as new as they are. */
    @Override
    public void readChanges(CopySink sink) throws IOException {
      Map<Integer, Long> watermarks = new HashMap<>();
      Map<Integer, IOException> failures = new HashMap<>();
      // Failing the read would discard the reader, and cost a rescan of the store.
      PartialWatermarksException.collectWatermarks(
          this::readWatermarks, shards, watermarks, failures);
      pendingWatermarks.addWatermarks(System.nanoTime(), watermarks);
      storeReader.readChanges(sink);
      if (storeReader.hasSwitchedStorage()) {
        pendingWatermarks.withdrawReleased();
      }
      firstReadNanos = OptionalLong.of(firstReadNanos.orElseGet(System::nanoTime));
      boolean isWaiting =
          !storeReader.mayHideLastWrites()
              && System.nanoTime() - firstReadNanos.getAsLong() < FIRST_WATERMARK_TIMEOUT.toNanos();
      Map<Integer, Long> visibleWatermarks =
          pendingWatermarks.releaseWatermarks(storeReader::hasReadWritesBefore);
      for (int shard : shards) {
        Long watermark = watermarks.get(shard);
        IOException failure = failures.get(shard);
        if (failure instanceof ConfigurationMismatchException) {
          sink.markMisconfigured(shard, FAILURE_PREFIX + failure.getMessage());
        } else if (failure != null) {
          sink.markUnavailable(shard, FAILURE_PREFIX + failure.getMessage());
        } else if (watermark == null) {
          sink.markUnavailable(shard, "the watermark_source has no watermark for this shard");
        } else if (isWaiting && !visibleWatermarks.containsKey(shard)) {
          sink.markUnavailable(shard, "the store's acknowledged writes are not visible yet");
        } else {
          setWatermarks(
              sink,
              shard,
              watermark,
              visibleWatermarks.getOrDefault(shard, Positions.BEFORE_FIRST));
        }
      }
    }

    /** The watermarks are withheld until their writes are visible, in whatever order. */
    @Override
    public Duration getReorderingWindow() {
      return Duration.ZERO;
    }

    @Override
    public void checkIdleResources() {
      storeReader.checkIdleResources();
    }

    @Override
    public ScrubStep scrubStorage(long maxByteCount) throws IOException {
      return storeReader.scrubStorage(maxByteCount);
    }

    @Override
    public void listKeys(int shard, Consumer<byte[]> consumer) throws IOException {
      storeReader.listKeys(shard, consumer);
    }

    @Override
    public void setSourceSchema(SourceSchema schema) {
      storeReader.setSourceSchema(schema);
    }

    @Override
    public void setSourceSchemas(Map<Integer, SourceSchema> schemasByShard) {
      storeReader.setSourceSchemas(schemasByShard);
    }

    @Override
    public List<RowFields> readRecord(int shard, byte[] key) throws IOException {
      return storeReader.readRecord(shard, key);
    }

    @Override
    public void writeCheckpoint(DataOutput output) throws IOException {
      WatermarkCheckpoint.writeCheckpoint(storeReader, pendingWatermarks.getState(), output);
    }

    @Override
    public void close() throws IOException {
      lastState.set(pendingWatermarks.getState());
      try (storeReader) {
        if (watermarkReader != null) {
          watermarkReader.close();
        }
      }
    }

    private void setWatermarks(CopySink sink, int shard, long watermark, long visibleWatermark) {
      sink.setWatermark(shard, visibleWatermark);
      long verifiedWatermark =
          pendingWatermarks.advanceVerifiedWatermark(
              shard, watermark, sink.getVerifiedPosition(shard));
      if (storeReader.mayHideLastWrites()) {
        sink.setTentativeWatermark(shard, watermark, storeReader.showsWritesInOrder());
      } else if (verifiedWatermark > visibleWatermark) {
        // The loss of a verified record is no lag. Hidden writes may still restore the same
        // content.
        sink.setTentativeWatermark(shard, verifiedWatermark, false);
      }
    }

    private Map<Integer, Long> readWatermarks() throws IOException {
      if (watermarkReader == null) {
        watermarkReader = watermarkSource.openReader(shards);
      }
      return watermarkReader.readWatermarks();
    }
  }
}
