package dev.catchup.connector.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.spi.OpenTransaction;
import dev.catchup.spi.Positions;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceReader;
import dev.catchup.spi.SourceSink;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Records what a source reader delivers, and checks the order of the calls. */
public final class RecordingSourceSink implements SourceSink {
  /** What is known of one shard since its history began. */
  public static final class ShardState {
    /** Each entry as {@code key=document}; the document of a delete is {@code null}. */
    public final List<String> entries = new ArrayList<>();

    /** The key of each write above the head, by its position. */
    public final NavigableMap<Long, String> pendingKeys = new TreeMap<>();

    public @Nullable OpenTransaction openTransaction;
    private @Nullable OpenTransaction nextOpenTransaction;
    private long truncationPosition = Positions.NONE;
    public String historyId = "";
    public long firstPosition;
    public long lastPosition = Positions.BEFORE_FIRST;
    public long compactedPosition = Positions.NONE;
    public long head = Positions.NONE;
    public @Nullable String unavailableDetail;
    public boolean isCheckpointRequested;
    private @Nullable Long headRequestedNanos;
    private String resumeToken = "";

    public ResumePoint getResumePoint() {
      return new ResumePoint(historyId, head, resumeToken);
    }

    private boolean isSynchronizedSince(long nanos) {
      return headRequestedNanos != null && headRequestedNanos - nanos >= 0;
    }
  }

  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** What {@link #markRebuilding} has received, for all shards. */
  public final List<String> progressDetails = new ArrayList<>();

  private final Map<Integer, ShardState> shards = new HashMap<>();
  private @Nullable Duration compactionAge;
  private @Nullable IOException lastFailure;

  public ShardState getShard(int shard) {
    return shards.computeIfAbsent(shard, _ -> new ShardState());
  }

  public @Nullable Duration getCompactionAge() {
    return compactionAge;
  }

  public @Nullable IOException getLastFailure() {
    return lastFailure;
  }

  /** Reads until {@code shard} is at a head that was requested during this call. */
  public ShardState readToHead(SourceReader reader, int shard) {
    long startNanos = System.nanoTime();
    readUntil(reader, () -> getShard(shard).isSynchronizedSince(startNanos));
    return getShard(shard);
  }

  /** Retries failed reads, as an agent does. */
  public void readUntil(SourceReader reader, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("time left; lastFailure=%s", lastFailure)
          .isPositive();
      try {
        reader.readEntries(this, Duration.ofSeconds(1));
      } catch (IOException e) {
        lastFailure = e;
      }
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  @Override
  public void beginHistory(int shard, String historyId, long firstPosition) {
    shards.remove(shard);
    getShard(shard).historyId = historyId;
    getShard(shard).firstPosition = firstPosition;
  }

  @Override
  public void appendEntry(
      int shard, long position, byte[] key, byte @Nullable [] document, long commitTimeMillis) {
    String documentText = document == null ? null : new String(document, UTF_8);
    addEntry(shard, position, new String(key, UTF_8) + "=" + documentText);
  }

  @Override
  public void deleteAllRecords(int shard, long position, long commitTimeMillis) {
    addEntry(shard, position, "*=null");
    getShard(shard).truncationPosition = position;
  }

  @Override
  public void appendPendingEntry(int shard, long position, byte[] key, byte @Nullable [] document) {
    getShard(shard).pendingKeys.put(position, new String(key, UTF_8));
  }

  @Override
  public void clearPendingEntries(int shard) {
    getShard(shard).pendingKeys.clear();
  }

  @Override
  public void markOpenTransaction(int shard, OpenTransaction transaction) {
    getShard(shard).nextOpenTransaction = transaction;
  }

  @Override
  public void markCompacted(int shard, long position) {
    getShard(shard).compactedPosition = position;
  }

  @Override
  public void markSynchronized(int shard, long head, long headRequestedNanos, String resumeToken) {
    ShardState state = getShard(shard);
    assertThat(head).as("head of shard %d", shard).isGreaterThanOrEqualTo(state.head);
    state.head = head;
    state.pendingKeys.headMap(head, true).clear();
    state.openTransaction = state.nextOpenTransaction;
    state.nextOpenTransaction = null;
    state.headRequestedNanos = headRequestedNanos;
    state.resumeToken = resumeToken;
    state.unavailableDetail = null;
  }

  @Override
  public void requestCheckpoint(int shard) {
    getShard(shard).isCheckpointRequested = true;
  }

  @Override
  public void markUnavailable(int shard, String detail) {
    getShard(shard).unavailableDetail = detail;
  }

  @Override
  public void markRebuilding(int shard, String detail) {
    progressDetails.add(detail);
  }

  @Override
  public void setCompactionAge(Duration minAge) {
    compactionAge = minAge;
  }

  private void addEntry(int shard, long position, String entry) {
    ShardState state = getShard(shard);
    assertThat(position).isGreaterThanOrEqualTo(state.lastPosition);
    assertThat(position > state.head || position == state.truncationPosition)
        .as("position %d is above head %d, or that of a truncation", position, state.head)
        .isTrue();
    state.lastPosition = position;
    state.entries.add(entry);
  }
}
