package dev.catchup.config.store;

import dev.catchup.spi.Copy;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.Source;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceReader;
import dev.catchup.spi.WatermarkSource;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** Represents a store that another node reads, and whose secrets this node does not have. */
record UnavailableStore(String cause) implements Source, Copy, WatermarkSource {
  static final String SIGNATURE = "unavailable";

  @Override
  public boolean needsLivenessSignal() {
    return false;
  }

  @Override
  public boolean hasSharedWatermark() {
    return false;
  }

  @Override
  public CopyReader openReader(Set<Integer> shards, RowHasher hasher) throws IOException {
    throw new IOException(cause);
  }

  @Override
  public WatermarkSource.Reader openReader(Set<Integer> shards) throws IOException {
    throw new IOException(cause);
  }

  @Override
  public SourceReader openReader(
      String readerName, Set<Integer> shards, Map<Integer, ResumePoint> resumePoints)
      throws IOException {
    throw new IOException(cause);
  }
}
