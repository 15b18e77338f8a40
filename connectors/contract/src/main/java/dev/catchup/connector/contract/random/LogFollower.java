package dev.catchup.connector.contract.random;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.LogRetention;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceBatch;
import dev.catchup.spi.source.SourceEntry;
import dev.catchup.spi.source.SourceEvent;
import dev.catchup.spi.source.SourceReader;
import dev.catchup.spi.source.TransferResult;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One life of a source agent: a reader that continues from a checkpoint. */
final class LogFollower implements SourceBatch.Consumer, SourceBatch.StateHolder, Closeable {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);

  private final Source source;
  private final @Nullable String durableName;
  private final Supplier<Map<ShardId, FollowedLog>> peerLogs;
  private final Map<ShardId, FollowedLog> logs;
  private final SourceBatch batch;
  private @Nullable SourceReader reader;

  /**
   * @param durableName null for a scan, which leaves nothing in the store
   * @param peerLogs supplies the states that a transfer can fetch
   */
  LogFollower(
      Source source,
      @Nullable String durableName,
      Map<ShardId, FollowedLog> checkpoint,
      Supplier<Map<ShardId, FollowedLog>> peerLogs) {
    this.source = source;
    this.durableName = durableName;
    this.peerLogs = peerLogs;
    logs = copyLogs(checkpoint);
    batch = new SourceBatch(logs.keySet(), this);
  }

  Map<ShardId, FollowedLog> getLogs() {
    return logs;
  }

  void pollReader() throws IOException {
    if (reader == null) {
      reader =
          durableName != null && source instanceof LogRetention retention
              ? retention.openDurableReader(durableName, logs.keySet(), listResumePoints())
              : source.openReader(
                  requireNonNullElse(durableName, "scan"), logs.keySet(), listResumePoints());
    }
    batch.pollReader(reader, Duration.ZERO, READ_TIMEOUT);
  }

  /** Returns the state at the last heads, and lets the store drop its log through them. */
  Map<ShardId, FollowedLog> createCheckpoint() {
    if (reader instanceof LogRetention.Reader durableReader) {
      try {
        for (Map.Entry<ShardId, ResumePoint> point : listResumePoints().entrySet()) {
          durableReader.acknowledge(point.getKey(), point.getValue());
        }
      } catch (IOException _) {
        // The store may have restarted. It then keeps more of its log than it needs to.
      }
    }
    return copyLogs(logs);
  }

  @Override
  public void acceptEntries(ShardId shard, List<SourceEntry> entries, int byteCount) {
    entries.forEach(requireNonNull(logs.get(shard))::addEntry);
  }

  @Override
  public void acceptEvent(ShardId shard, SourceEvent event) {
    requireNonNull(logs.get(shard)).addEvent(event);
  }

  @Override
  public TransferResult requestTransfer(ShardId shard, String historyId, long minPosition) {
    FollowedLog peerLog = peerLogs.get().get(shard);
    ResumePoint point = peerLog == null ? null : peerLog.findResumePoint().orElse(null);
    if (peerLog == null
        || point == null
        || !(point.historyId() + ".").startsWith(historyId + ".")
        || point.position() < minPosition) {
      return new TransferResult.Unavailable();
    }
    logs.put(shard, peerLog.copyThroughHead());
    return new TransferResult.Completed(point);
  }

  @Override
  public BitSet findContradictions(ShardId shard, List<SourceEntry> records) {
    BitSet indexes = new BitSet();
    for (int index = 0; index < records.size(); index++) {
      byte[] key = records.get(index).key();
      byte[] document = requireNonNull(records.get(index).document());
      indexes.set(index, !requireNonNull(logs.get(shard)).containsRecord(key, document));
    }
    return indexes;
  }

  @Override
  public void close() throws IOException {
    try (SourceReader _ = reader) {
      reader = null;
    }
  }

  private Map<ShardId, ResumePoint> listResumePoints() {
    Map<ShardId, ResumePoint> points = new TreeMap<>();
    logs.forEach(
        (shard, log) -> log.findResumePoint().ifPresent(point -> points.put(shard, point)));
    return points;
  }

  private static Map<ShardId, FollowedLog> copyLogs(Map<ShardId, FollowedLog> logs) {
    Map<ShardId, FollowedLog> copies = new TreeMap<>();
    logs.forEach((shard, log) -> copies.put(shard, log.copyThroughHead()));
    return copies;
  }
}
