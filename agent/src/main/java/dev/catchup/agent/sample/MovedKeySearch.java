package dev.catchup.agent.sample;

import dev.catchup.agent.sample.SourceSample.Version;
import dev.catchup.spi.SourceReader;
import dev.catchup.spi.SourceSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the sampled versions that an entry of another shard overwrites. */
final class MovedKeySearch implements SourceSink {
  private final Map<ByteBuffer, Long> lastMillisByKey = new HashMap<>();
  private final Set<Integer> unreadShards;
  private boolean hasFailed;

  MovedKeySearch(Collection<Version> versions, Set<Integer> otherShards) {
    versions.forEach(
        version -> lastMillisByKey.put(ByteBuffer.wrap(version.key()), Long.MIN_VALUE));
    unreadShards = new HashSet<>(otherShards);
  }

  /** Returns whether every other shard was read to its head within {@code timeout}. */
  boolean readEntries(SourceReader reader, Duration timeout) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!unreadShards.isEmpty() && !hasFailed && deadlineNanos - System.nanoTime() > 0) {
      reader.readEntries(this, Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime())));
    }
    return unreadShards.isEmpty();
  }

  boolean isOverwritten(Version version) {
    Long millis = lastMillisByKey.get(ByteBuffer.wrap(version.key()));
    return millis != null && millis >= version.commitTimeMillis();
  }

  @Override
  public void appendEntry(
      int shard, long position, byte[] key, byte @Nullable [] document, long commitTimeMillis) {
    lastMillisByKey.computeIfPresent(
        ByteBuffer.wrap(key), (_, millis) -> Math.max(millis, commitTimeMillis));
  }

  @Override
  public void markSynchronized(int shard, long head, long headRequestedNanos, String resumeToken) {
    unreadShards.remove(shard);
  }

  @Override
  public void markUnavailable(int shard, String detail) {
    hasFailed = true;
  }

  @Override
  public void beginHistory(int shard, String historyId, long firstPosition) {}

  @Override
  public void deleteAllRecords(int shard, long position, long commitTimeMillis) {}

  @Override
  public void markCompacted(int shard, long position) {}

  @Override
  public void setCompactionAge(Duration minAge) {}
}
