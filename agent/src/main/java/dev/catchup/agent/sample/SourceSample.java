package dev.catchup.agent.sample;

import dev.catchup.projection.DocumentProjector;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.SourceReader;
import dev.catchup.spi.SourceSink;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latest versions of the first keys of one source shard. Confined to one thread. */
final class SourceSample implements SourceSink {
  /** One write of a record. Compared by identity. */
  static final class Version {
    final long position;
    final byte[] document;

    Version(long position, byte[] document) {
      this.position = position;
      this.document = document;
    }
  }

  private static final int MAX_RECORD_COUNT = 5_000;
  private static final long MAX_BYTE_COUNT = 64 << 20;
  private static final Duration READ_DURATION = Duration.ofSeconds(5);

  private final SourceReader reader;
  private final DocumentProjector keyHasher;
  private final Map<KeyId, Version> versions = new HashMap<>();
  private long admittedByteCount;
  private boolean isAtHead;
  private @Nullable String failure;

  SourceSample(SourceReader reader, long hashSeed) {
    this.reader = reader;
    keyHasher = new DocumentProjector(List.of(), hashSeed);
  }

  /** Reads on, for a limited time. Returns whether the versions are those at the head. */
  boolean readEntries() throws IOException {
    long deadlineNanos = System.nanoTime() + READ_DURATION.toNanos();
    isAtHead = false;
    try {
      while (!isAtHead && failure == null && deadlineNanos - System.nanoTime() > 0) {
        reader.readEntries(this, Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime())));
      }
    } catch (IOException e) {
      throw new IOException("the source: " + e.getMessage(), e);
    }
    if (failure != null) {
      throw new IOException("the source: " + failure);
    }
    return isAtHead;
  }

  Map<KeyId, Version> copyVersions() {
    return Map.copyOf(versions);
  }

  boolean isLatest(KeyId key, Version version) {
    return version.equals(versions.get(key));
  }

  @Override
  public void appendEntry(
      int shard, long position, byte[] key, byte @Nullable [] document, long commitTimeMillis) {
    KeyId id = keyHasher.hashKey(key);
    if (document == null) {
      Version removed = versions.remove(id);
      admittedByteCount -= removed == null ? 0 : removed.document.length;
    } else if (versions.containsKey(id)
        || (versions.size() < MAX_RECORD_COUNT && admittedByteCount < MAX_BYTE_COUNT)) {
      Version replaced = versions.put(id, new Version(position, document));
      admittedByteCount += document.length - (replaced == null ? 0 : replaced.document.length);
    }
  }

  @Override
  public void beginHistory(int shard, String historyId, long firstPosition) {
    deleteAllRecords(shard, firstPosition, 0);
  }

  @Override
  public void deleteAllRecords(int shard, long position, long commitTimeMillis) {
    versions.clear();
    admittedByteCount = 0;
  }

  @Override
  public void markSynchronized(int shard, long head, long headRequestedNanos, String resumeToken) {
    isAtHead = true;
  }

  @Override
  public void markUnavailable(int shard, String detail) {
    failure = detail;
  }

  @Override
  public void markCompacted(int shard, long position) {}

  @Override
  public void setCompactionAge(Duration minAge) {}
}
