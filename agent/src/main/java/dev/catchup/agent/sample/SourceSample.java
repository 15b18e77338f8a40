package dev.catchup.agent.sample;

import com.google.common.collect.EvictingQueue;
import dev.catchup.projection.DocumentProjector;
import dev.catchup.projection.Projection;
import dev.catchup.projection.SourcePaths;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.SourceReader;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.SourceSink;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The latest versions of the first keys of one source shard. Confined to one thread. */
final class SourceSample implements SourceSink {
  /**
   * One write of a record.
   *
   * @param earlierRowHashes the rows of the key's last few versions before it
   */
  @SuppressWarnings("ArrayRecordComponent") // Only the position is compared.
  record Version(
      byte[] key,
      long position,
      long commitTimeMillis,
      byte[] document,
      ExpectedRows rows,
      Queue<List<Long>> earlierRowHashes) {}

  private static final int MAX_RECORD_COUNT = 5_000;
  private static final long MAX_BYTE_COUNT = 64 << 20;
  private static final int MAX_EARLIER_VERSION_COUNT = 32;

  private final SourceReader reader;
  private final DocumentProjector projector;
  private final SourcePaths paths;
  private final Duration readTimeout;
  private final Map<KeyId, Version> versions = new HashMap<>();
  private long admittedByteCount;
  private boolean isAtHead;
  private boolean hasOmittedRecords;
  private @Nullable IOException failure;
  private @Nullable SourceSchema schema;

  SourceSample(SourceReader reader, Projection projection, long hashSeed, Duration readTimeout) {
    this.readTimeout = readTimeout;
    this.reader = reader;
    projector = new DocumentProjector(List.of(projection), hashSeed);
    paths = new SourcePaths(projection);
  }

  /** Reads on, for a limited time. Returns whether the versions are those at the head. */
  boolean readEntries() throws IOException {
    long deadlineNanos = System.nanoTime() + readTimeout.toNanos();
    isAtHead = false;
    try {
      while (!isAtHead && failure == null && deadlineNanos - System.nanoTime() > 0) {
        reader.readEntries(this, Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime())));
      }
    } catch (IOException e) {
      failure = e;
    }
    if (failure != null) {
      throw new IOException("the source: " + failure.getMessage(), failure);
    }
    return isAtHead;
  }

  Map<KeyId, Version> copyVersions() {
    return Map.copyOf(versions);
  }

  boolean isLatest(KeyId key, Version version) {
    Version latest = versions.get(key);
    return latest != null && latest.position() == version.position();
  }

  /** Returns whether the sample has every record of the shard. */
  boolean isComplete() {
    return isAtHead && !hasOmittedRecords;
  }

  /**
   * Describes a path of the projection that no sampled record has, or that was renamed. Call it
   * once.
   */
  Optional<String> findUnresolvedPath() {
    Map<String, Boolean> usage = projector.drainPathUsage();
    return paths
        .findUnresolvedPath(path -> !usage.getOrDefault(path, true))
        .or(() -> findSchema().flatMap(paths::findRenamedColumn));
  }

  Optional<SourceSchema> findSchema() {
    return Optional.ofNullable(schema);
  }

  @Override
  public void setSchema(int shard, SourceSchema newSchema) {
    schema = newSchema;
  }

  @Override
  public void appendEntry(
      int shard, long position, byte[] key, byte @Nullable [] document, long commitTimeMillis) {
    KeyId id = projector.hashKey(key);
    Version previous = versions.remove(id);
    admittedByteCount -= previous == null ? 0 : previous.document().length;
    if (document == null) {
      return;
    }
    if (previous == null
        && (versions.size() >= MAX_RECORD_COUNT || admittedByteCount >= MAX_BYTE_COUNT)) {
      hasOmittedRecords = true;
      return;
    }
    Queue<List<Long>> earlierRowHashes = EvictingQueue.create(MAX_EARLIER_VERSION_COUNT);
    if (previous != null) {
      earlierRowHashes.addAll(previous.earlierRowHashes());
      earlierRowHashes.add(previous.rows().getSortedHashes());
    }
    ExpectedRows rows = new ExpectedRows();
    projector.projectDocument(document, rows);
    versions.put(
        id, new Version(key, position, commitTimeMillis, document, rows, earlierRowHashes));
    admittedByteCount += document.length;
  }

  @Override
  public void beginHistory(int shard, String historyId, long firstPosition) {
    deleteAllRecords(shard, firstPosition, 0);
  }

  @Override
  public void beginSnapshot(int shard, String historyId, long position, Set<String> memberNames) {
    beginHistory(shard, historyId, 0);
    paths.findUnknownColumn(memberNames).ifPresent(detail -> markMisconfigured(shard, detail));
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
    failure = new IOException(detail);
  }

  @Override
  public void markCompacted(int shard, long position) {}

  @Override
  public void setCompactionAge(Duration minAge) {}
}
