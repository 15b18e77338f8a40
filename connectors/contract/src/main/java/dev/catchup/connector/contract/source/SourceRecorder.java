package dev.catchup.connector.contract.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.spi.OpenTransaction;
import dev.catchup.spi.Positions;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardProblem;
import dev.catchup.spi.SourceSchema;
import dev.catchup.spi.source.Head;
import dev.catchup.spi.source.HeadCondition;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEntry;
import dev.catchup.spi.source.SourceEvent;
import dev.catchup.spi.source.SourceReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records what a source reader delivers, and checks its order. */
public class SourceRecorder implements SourceBatch.Consumer {
  /** What is known of one shard since its history began. */
  public static final class ShardState {
    /** Each entry as {@code key=document}; the document of a delete is {@code null}. */
    public final List<String> entries = new ArrayList<>();

    /** The key of each write above the head, by its position. */
    public final NavigableMap<Long, String> pendingKeys = new TreeMap<>();

    public @Nullable OpenTransaction openTransaction;
    public List<HeadCondition> headConditions = List.of();
    private long truncationPosition = Positions.NONE;
    public String historyId = "";
    public long firstPosition;
    public long lastPosition = Positions.BEFORE_FIRST;
    public long lastCommitTimeMillis;
    public long compactedPosition = Positions.NONE;
    public long head = Positions.NONE;
    public @Nullable String unavailableDetail;
    public boolean isCheckpointRequested;
    public @Nullable SourceSchema schema;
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

  /** The detail of each problem of the kind {@code REBUILDING}, for all shards. */
  public final List<String> progressDetails = new ArrayList<>();

  /** The number of {@link SourceEvent.Contradiction}s, for all shards. */
  public int contradictionCount;

  private final SourceBatch batch;
  private final Map<Integer, ShardState> shards = new HashMap<>();
  private @Nullable Duration compactionAge;
  private @Nullable IOException lastFailure;

  /** Accepts the shards of any reader whose shard numbers are below 64. */
  public SourceRecorder() {
    this(IntStream.range(0, 64).boxed().toList());
  }

  public SourceRecorder(Collection<Integer> shardNumbers) {
    batch = new SourceBatch(ShardId.ofNumbers(shardNumbers), this);
  }

  /** Polls once, without waiting. */
  public void readEntries(SourceReader reader, Duration readTimeout) throws IOException {
    pollReader(reader, Duration.ZERO, readTimeout);
  }

  /** Returns whether the poll had an entry, a moved head or a problem. */
  public boolean pollReader(SourceReader reader, Duration maxWait, Duration readTimeout)
      throws IOException {
    batch.pollReader(reader, maxWait, readTimeout);
    return batch.hasChanges();
  }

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
        readEntries(reader, Duration.ofSeconds(1));
      } catch (IOException e) {
        lastFailure = e;
      }
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  @Override
  public void acceptEntries(ShardId shard, List<SourceEntry> entries, int byteCount) {
    for (SourceEntry entry : entries) {
      byte[] document = entry.document();
      addEntry(
          shard.number(),
          entry.position(),
          new String(entry.key(), UTF_8)
              + "="
              + (document == null ? null : new String(document, UTF_8)));
      getShard(shard.number()).lastCommitTimeMillis = entry.commitTimeMillis();
    }
  }

  @Override
  public void acceptEvent(ShardId id, SourceEvent event) {
    int shard = id.number();
    switch (event) {
      case Head head -> acceptHead(shard, head);
      case SourceEvent.HistoryStart start ->
          beginHistory(shard, start.historyId(), start.firstPosition());
      case SourceEvent.SnapshotStart start -> beginHistory(shard, start.historyId(), 0);
      case SourceEvent.UndecodableEntry entry ->
          addEntry(shard, entry.position(), new String(entry.key(), UTF_8) + "=");
      case SourceEvent.Truncation truncation -> {
        addEntry(shard, truncation.position(), "*=null");
        getShard(shard).truncationPosition = truncation.position();
      }
      case SourceEvent.PartialTruncation truncation ->
          getShard(shard).truncationPosition = truncation.position();
      case SourceEvent.PendingEntry entry ->
          getShard(shard).pendingKeys.put(entry.position(), new String(entry.key(), UTF_8));
      case SourceEvent.PendingReset _ -> getShard(shard).pendingKeys.clear();
      case SourceEvent.Compaction compaction ->
          getShard(shard).compactedPosition = compaction.position();
      case SourceEvent.CompactionPolicy policy -> compactionAge = policy.minAge();
      case SourceEvent.Schema stated -> getShard(shard).schema = stated.schema();
      case SourceEvent.Contradiction _ -> contradictionCount++;
      case SourceEvent.CheckpointRequest _ -> getShard(shard).isCheckpointRequested = true;
      case SourceEvent.Interruption(ShardProblem problem)
          when problem.kind() == ShardProblem.Kind.REBUILDING ->
          progressDetails.add(problem.detail());
      case SourceEvent.Interruption(ShardProblem problem) ->
          getShard(shard).unavailableDetail = problem.detail();
      case SourceEvent.MemberChange _,
          SourceEvent.UnchangedRecord _,
          SourceEvent.Backlog _,
          SourceEvent.RetainedLog _ -> {}
    }
  }

  private void beginHistory(int shard, String historyId, long firstPosition) {
    shards.remove(shard);
    getShard(shard).historyId = historyId;
    getShard(shard).firstPosition = firstPosition;
  }

  private void acceptHead(int shard, Head head) {
    ShardState state = getShard(shard);
    assertThat(head.position()).as("head of shard %d", shard).isGreaterThanOrEqualTo(state.head);
    state.head = head.position();
    state.pendingKeys.headMap(head.position(), true).clear();
    state.headConditions = head.conditions();
    state.openTransaction =
        head.findCondition(HeadCondition.HeldBack.class)
            .map(HeadCondition.HeldBack::transaction)
            .orElse(null);
    state.headRequestedNanos = head.requestedNanos();
    state.resumeToken = head.resumeToken();
    state.unavailableDetail = null;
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
