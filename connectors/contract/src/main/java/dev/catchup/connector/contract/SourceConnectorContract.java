package dev.catchup.connector.contract;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.connector.contract.RecordingSourceSink.ShardState;
import dev.catchup.spi.Source;
import dev.catchup.spi.Source.ResumePoint;
import dev.catchup.spi.SourceReader;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The tests that every source connector passes. Each starts with two empty shards, 0 and 1. */
public abstract class SourceConnectorContract {
  protected static final String DOCUMENT = "{\"v\":1}";

  protected final RecordingSourceSink sink = new RecordingSourceSink();

  protected abstract Source getSource();

  /** Commits one entry; a null {@code document} deletes the record. */
  protected abstract void commitEntry(int shard, String key, @Nullable String document)
      throws Exception;

  /** Replaces the store with an empty one of the same name. */
  protected abstract void recreateStore() throws Exception;

  protected SourceReader openReader(Map<Integer, ResumePoint> resumePoints) throws IOException {
    return getSource().openReader("reader", Set.of(0, 1), resumePoints);
  }

  @Test
  protected void synchronizesEmptyShard() throws Exception {
    try (SourceReader reader = openReader(Map.of())) {
      ShardState shard = sink.readToHead(reader, 0);
      assertThat(shard.historyId).isNotEmpty();
      assertThat(shard.firstPosition).isZero();
      assertThat(shard.entries).isEmpty();
    }
  }

  @Test
  protected void deliversEachEntryOnceToItsShard() throws Exception {
    commitEntry(0, "a", DOCUMENT);
    try (SourceReader reader = openReader(Map.of())) {
      sink.readToHead(reader, 0);
      commitEntry(1, "b", DOCUMENT);
      commitEntry(0, "a", null);
      ShardState shard = sink.readToHead(reader, 0);
      assertThat(shard.entries).containsExactly("a=" + DOCUMENT, "a=null");
      assertThat(shard.head).isGreaterThanOrEqualTo(shard.lastPosition);
      assertThat(sink.readToHead(reader, 1).entries).containsExactly("b=" + DOCUMENT);
    }
  }

  @Test
  protected void resumesAfterLastDeliveredEntry() throws Exception {
    commitEntry(0, "a", DOCUMENT);
    ShardState shard = readAndClose(Map.of());
    assertThat(readAndClose(Map.of(0, shard.getResumePoint()))).isSameAs(shard);
    commitEntry(0, "b", DOCUMENT);
    assertThat(readAndClose(Map.of(0, shard.getResumePoint()))).isSameAs(shard);
    assertThat(shard.entries).containsExactly("a=" + DOCUMENT, "b=" + DOCUMENT);
  }

  @Test
  protected void beginsNewHistoryWhenStoreIsRecreated() throws Exception {
    commitEntry(0, "old", DOCUMENT);
    ResumePoint oldPoint;
    String newHistoryId;
    try (SourceReader reader = openReader(Map.of())) {
      oldPoint = sink.readToHead(reader, 0).getResumePoint();
      recreateStore();
      commitEntry(0, "new", DOCUMENT);
      ShardState shard = sink.readToHead(reader, 0);
      newHistoryId = shard.historyId;
      assertThat(newHistoryId).isNotEqualTo(oldPoint.historyId());
      assertThat(shard.entries).containsExactly("new=" + DOCUMENT);
    }
    ShardState resumedShard = readAndClose(Map.of(0, oldPoint));
    assertThat(resumedShard.historyId).isEqualTo(newHistoryId);
    assertThat(resumedShard.entries).containsExactly("new=" + DOCUMENT);
  }

  /** Reads shard 0 to its head with a new reader. */
  protected ShardState readAndClose(Map<Integer, ResumePoint> resumePoints) throws IOException {
    try (SourceReader reader = openReader(resumePoints)) {
      return sink.readToHead(reader, 0);
    }
  }
}
