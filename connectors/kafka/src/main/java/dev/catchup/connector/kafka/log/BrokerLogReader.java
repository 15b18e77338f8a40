package dev.catchup.connector.kafka.log;

import static java.util.Objects.requireNonNull;

import dev.catchup.connector.kafka.client.Head;
import dev.catchup.connector.kafka.client.RecordFetcher;
import dev.catchup.connector.kafka.format.PartitionDecoder;
import dev.catchup.spi.CopyReader;
import dev.catchup.spi.CopySink;
import dev.catchup.spi.RowFields;
import dev.catchup.spi.RowHasher;
import java.io.DataInput;
import java.io.DataOutput;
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
  private static final int CHECKPOINT_VERSION = 3;

  private final BrokerLog log;
  private final RowHasher hasher;
  private final @Nullable RecordFetcher fetcher;
  private final DecoderPool decoders;
  private final Map<Integer, ReplicaFollower> replicas = new TreeMap<>();
  private final @Nullable LeaderHeads leaderHeads;
  private final LogScrubber scrubber;
  private HighWatermarkCheckpoint checkpoint = HighWatermarkCheckpoint.EMPTY;

  BrokerLogReader(BrokerLog log, Set<Integer> shards, RowHasher hasher) {
    this.log = log;
    this.hasher = hasher;
    fetcher = log.cluster() == null ? null : new RecordFetcher(log.cluster(), "catchup-log");
    decoders = new DecoderPool(hasher, Runtime.getRuntime().availableProcessors());
    shards.forEach(shard -> replicas.put(shard, new ReplicaFollower(log, shard, fetcher)));
    leaderHeads = log.cluster() == null ? null : new LeaderHeads(log.cluster());
    scrubber = new LogScrubber(List.copyOf(replicas.values()), log.disk());
  }

  /** Bytes that changed since the checkpoint are found as in a running reader, or by the scrub. */
  void readCheckpoint(DataInput input) throws IOException {
    int version = input.readInt();
    if (version != CHECKPOINT_VERSION) {
      throw new IOException("the kafka-log checkpoint has the unknown version " + version);
    }
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      int shard = input.readInt();
      replicas.getOrDefault(shard, new ReplicaFollower(log, shard, fetcher)).readCheckpoint(input);
    }
  }

  @Override
  public void writeCheckpoint(DataOutput output) throws IOException {
    output.writeInt(CHECKPOINT_VERSION);
    output.writeInt(replicas.size());
    for (ReplicaFollower replica : replicas.values()) {
      output.writeInt(replica.getShard());
      replica.writeCheckpoint(output);
    }
  }

  @Override
  public void readChanges(CopySink sink) throws IOException {
    if (!Files.isDirectory(log.directory())) {
      throw new IOException("the log directory " + log.directory() + " does not exist");
    }
    long startNanos = System.nanoTime();
    // Both proofs of commitment precede the reads, so that they hold for the bytes that are read.
    checkpoint = checkpoint.readIfChanged(log.directory(), log.topic());
    List<Integer> changedShards =
        replicas.keySet().stream().filter(shard -> getReplica(shard).detectChange()).toList();
    Map<Integer, Head> heads =
        leaderHeads == null ? Map.of() : leaderHeads.fetchHeads(changedShards);
    Map<Integer, IOException> failures =
        decoders.readReplicas(
            replicas.values(),
            sink,
            (replica, writer, mustYield) ->
                replica.readChanges(checkpoint, heads.get(replica.getShard()), writer, mustYield));
    for (ReplicaFollower replica : replicas.values()) {
      int shard = replica.getShard();
      long damagedOffset = replica.getDamagedOffset();
      if (damagedOffset != LogCursor.NO_DAMAGE) {
        sink.markStorageDamaged(
            shard,
            "the replica's log is damaged at offset %d, where consumers and followers would fail; replicate the partition to this broker again"
                .formatted(damagedOffset));
      }
      if (failures.containsKey(shard)) {
        sink.markUnavailable(shard, "cannot read the replica: " + failures.get(shard));
      } else if (replica.hasBacklog()) {
        sink.markUnavailable(shard, "the agent has yet to reach the end of the replica's log");
      } else if (replica.countIncompleteRecords() > 0) {
        sink.markUnavailable(
            shard,
            "%d records have a TOAST placeholder whose value the topic no longer holds; set REPLICA IDENTITY FULL on the table"
                .formatted(replica.countIncompleteRecords()));
      } else if (replica.getStartOffset() > 0
          && (leaderHeads == null || !leaderHeads.keepsLiveRecords(shard))) {
        sink.markUnavailable(
            shard,
            "the replica starts at offset %d, and retention may have removed the older records"
                .formatted(replica.getStartOffset()));
      } else if (leaderHeads != null && replica.detectOutdatedProof(heads.get(shard), startNanos)) {
        sink.markUnavailable(
            shard, "no leader has said which of the replica's newest records are committed");
      }
    }
  }

  @Override
  public ScrubStep scrubStorage(long maxByteCount) {
    return scrubber.scrubFiles(maxByteCount);
  }

  @Override
  public void listKeys(int shard, Consumer<byte[]> consumer) throws IOException {
    getReplica(shard).createSearch().listKeys(consumer);
  }

  @Override
  public List<RowFields> readRecord(int shard, byte[] key) throws IOException {
    byte[] document =
        getReplica(shard)
            .createSearch()
            .findDocument(key, new PartitionDecoder(log.format(), fetcher, shard));
    return document == null ? List.of() : List.of(RowWriter.hashFields(hasher, document));
  }

  @Override
  public void close() {
    if (leaderHeads != null) {
      leaderHeads.close();
    }
    if (fetcher != null) {
      fetcher.close();
    }
  }

  private ReplicaFollower getReplica(int shard) {
    return requireNonNull(replicas.get(shard));
  }
}
