package dev.catchup.connector.kafka;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.kafka.KafkaLogConnector.BrokerLog;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.RowHasher;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows the replicas in one log directory. It keeps no file open between calls. */
final class BrokerLogReader implements CopyReader {
  private final BrokerLog log;
  private final Map<Integer, ReplicaFollower> replicas = new TreeMap<>();
  private final @Nullable LeaderHeads leaderHeads;
  private final LogScrubber scrubber;
  private HighWatermarkCheckpoint checkpoint = HighWatermarkCheckpoint.EMPTY;

  BrokerLogReader(BrokerLog log, Set<Integer> shards, RowHasher hasher) {
    this.log = log;
    RowWriter rowWriter = new RowWriter(hasher);
    shards.forEach(shard -> replicas.put(shard, new ReplicaFollower(log, shard, rowWriter)));
    leaderHeads = log.cluster() == null ? null : new LeaderHeads(log.cluster());
    scrubber = new LogScrubber(List.copyOf(replicas.values()));
  }

  @Override
  public void readChanges(CopySink sink) throws IOException {
    if (!Files.isDirectory(log.directory())) {
      throw new IOException("the log directory " + log.directory() + " does not exist");
    }
    // Both proofs of commitment precede the reads, so that they hold for the bytes that are read.
    checkpoint = checkpoint.readIfChanged(log.directory(), log.topic());
    List<Integer> changedShards =
        replicas.keySet().stream().filter(shard -> getReplica(shard).detectChange()).toList();
    Map<Integer, Head> heads =
        leaderHeads == null ? Map.of() : leaderHeads.fetchHeads(changedShards);
    boolean keepsLiveRecords = leaderHeads != null && leaderHeads.keepsLiveRecords();
    for (var entry : replicas.entrySet()) {
      ReplicaFollower replica = entry.getValue();
      try {
        replica.readChanges(checkpoint, heads.get(entry.getKey()), sink);
      } catch (IOException e) {
        sink.markUnavailable(entry.getKey(), "cannot read the replica: " + e);
        continue;
      }
      if (replica.getStartOffset() > 0 && !keepsLiveRecords) {
        sink.markUnavailable(
            entry.getKey(),
            "the replica starts at offset %d, and retention may have removed the older records"
                .formatted(replica.getStartOffset()));
      }
    }
  }

  @Override
  public ScrubStep scrubStorage(long maxByteCount) {
    return scrubber.scrubFiles(maxByteCount);
  }

  @Override
  public void listKeys(int shard, Consumer<byte[]> consumer) throws IOException {
    getReplica(shard).listKeys(consumer);
  }

  @Override
  public void close() {
    if (leaderHeads != null) {
      leaderHeads.close();
    }
  }

  private ReplicaFollower getReplica(int shard) {
    return requireNonNull(replicas.get(shard));
  }
}
