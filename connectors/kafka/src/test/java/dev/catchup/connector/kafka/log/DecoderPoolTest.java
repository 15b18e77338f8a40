package dev.catchup.connector.kafka.log;

import static dev.catchup.connector.kafka.LogDirectory.createDocument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.connector.contract.copy.CopyRecorder;
import dev.catchup.connector.contract.copy.CopyRecorder.Row;
import dev.catchup.connector.kafka.LogDirectory;
import dev.catchup.connector.kafka.format.Change;
import dev.catchup.projection.Hashers;
import dev.catchup.projection.Projection;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DecoderPoolTest {
  private static final int SHARD_COUNT = 16;
  private static final int RECORD_COUNT = 3_000;

  @Test
  void deliversTheRowsOfOneThreadAndFailsOnlyOneShard(@TempDir Path directory) throws IOException {
    CopyRecorder expected = readShards(directory, 1);
    CopyRecorder actual = readShards(directory, 16);

    for (int shard = 1; shard < SHARD_COUNT; shard++) {
      assertThat(actual.getRows(shard)).hasSize(RECORD_COUNT).isEqualTo(expected.getRows(shard));
    }
  }

  /** Each key is written and deleted many times, and a reset discards the first writes. */
  @Test
  void keepsTheOrderOfAReplicaThatSeveralThreadsHash(@TempDir Path directory) throws IOException {
    assertThat(rewriteKeys(directory, 16)).hasSize(666).isEqualTo(rewriteKeys(directory, 1));
  }

  @Test
  void continuesAReadThatYieldedAndClaimsNoWatermarkMeanwhile(@TempDir Path directory)
      throws IOException {
    LogDirectory logs = new LogDirectory(directory);
    int recordCount = CommittedLog.MIN_READ_OFFSET_COUNT + 10;
    logs.appendBatches(
        0,
        0,
        IntStream.range(0, recordCount)
            .mapToObj(
                offset ->
                    MemoryRecords.withRecords(
                        offset, Compression.NONE, LogDirectory.createRecord("k" + offset, "title")))
            .toArray(MemoryRecords[]::new));
    logs.setHighWatermark(0, recordCount);
    BrokerLog log = (BrokerLog) logs.configureCopy();
    var checkpoint = HighWatermarkCheckpoint.EMPTY.readIfChanged(log.directory());
    ReplicaFollower replica = new ReplicaFollower(log, ShardId.of(0), null);
    CopyRecorder sink = new CopyRecorder();
    CopyBatch batch = new CopyBatch(Set.of(ShardId.of(0)), sink);
    RowWriter writer = new RowWriter(Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1), batch);

    replica.readChanges(checkpoint, 0, writer, () -> true);
    batch.flushRows();
    assertThat(replica.hasBacklog()).isTrue();
    assertThat(sink.getWatermark(0)).isEqualTo(Positions.NONE);

    replica.readChanges(checkpoint, 0, writer, () -> true);
    batch.flushRows();
    assertThat(replica.hasBacklog()).isFalse();
    assertThat(sink.getWatermark(0)).isEqualTo(recordCount - 1);
    assertThat(sink.getRowCallCount()).isEqualTo(recordCount);
  }

  /** The second thread stays in its replica, so that the third one waits in the queue. */
  @Test
  void continuesTheLargestBacklogWhileOtherReplicasWait(@TempDir Path directory)
      throws IOException {
    BrokerLog log = (BrokerLog) new LogDirectory(directory).configureCopy();
    List<ReplicaFollower> replicas = new ArrayList<>();
    for (int shard = 0; shard < 3; shard++) {
      replicas.add(new ReplicaFollower(log, ShardId.of(shard), null));
    }
    CompletableFuture<BooleanSupplier> largestMustYield = new CompletableFuture<>();
    CompletableFuture<Boolean> hasLargestYielded = new CompletableFuture<>();

    new DecoderPool(Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1), 4)
        .readReplicas(
            replicas,
            new CopyBatch(ShardId.ofNumbers(List.of(0, 1, 2)), new CopyRecorder()),
            (replica, _, mustYield) -> {
              if (replica.getShard().number() == 0) {
                largestMustYield.complete(mustYield);
                hasLargestYielded.join();
              } else if (replica.getShard().number() == 1) {
                BooleanSupplier largest = largestMustYield.join();
                await().pollDelay(Duration.ofSeconds(1)).until(mustYield::getAsBoolean);
                hasLargestYielded.complete(largest.getAsBoolean());
              }
            });

    assertThat(hasLargestYielded).isCompletedWithValue(false);
    assertThat(largestMustYield.join().getAsBoolean()).isTrue();
  }

  @Test
  void keepsProgressOfScanWhileRetentionRemovesSegment(@TempDir Path directory) throws IOException {
    LogDirectory logs = new LogDirectory(directory);
    int recordCount = CommittedLog.MIN_READ_OFFSET_COUNT + 10;
    for (int offset = 0; offset < recordCount; offset++) {
      logs.appendBatches(
          0,
          offset / 500 * 500L,
          MemoryRecords.withRecords(
              offset, Compression.NONE, LogDirectory.createRecord("k" + offset, "title")));
    }
    logs.setHighWatermark(0, recordCount);
    BrokerLog log = (BrokerLog) logs.configureCopy();
    CopyRecorder sink = new CopyRecorder();
    CopyBatch batch = new CopyBatch(Set.of(ShardId.of(0)), sink);

    new ReplicaFollower(log, ShardId.of(0), null)
        .readChanges(
            HighWatermarkCheckpoint.EMPTY.readIfChanged(log.directory()),
            0,
            new RowWriter(Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1), batch),
            () -> {
              logs.getSegment(0, 0).toFile().delete();
              return false;
            });

    batch.flushRows();
    assertThat(sink.getRows(0)).hasSize(recordCount - 500);
    assertThat(sink.getResetCount()).isOne();
  }

  private static CopyRecorder readShards(Path directory, int coreCount) throws IOException {
    BrokerLog log = (BrokerLog) new LogDirectory(directory).configureCopy();
    List<ReplicaFollower> replicas = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      replicas.add(new ReplicaFollower(log, ShardId.of(shard), null));
    }
    RowHasher hasher = Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1);
    CopyRecorder sink = new CopyRecorder();
    CopyBatch batch =
        new CopyBatch(ShardId.ofNumbers(IntStream.range(0, SHARD_COUNT).boxed().toList()), sink);
    Map<ShardId, IOException> failures =
        new DecoderPool(hasher, coreCount)
            .readReplicas(replicas, batch, (replica, writer, _) -> writeRecords(replica, writer));
    batch.flushRows();
    assertThat(failures).containsOnlyKeys(ShardId.of(0));
    return sink;
  }

  private static List<Row> rewriteKeys(Path directory, int coreCount) throws IOException {
    ShardId shard = ShardId.of(0);
    BrokerLog log = (BrokerLog) new LogDirectory(directory).configureCopy();
    CopyRecorder sink = new CopyRecorder();
    CopyBatch batch = new CopyBatch(Set.of(shard), sink);
    new DecoderPool(Hashers.createRowHasher(Projection.WHOLE_DOCUMENT, 1), coreCount)
        .readReplicas(
            List.of(new ReplicaFollower(log, shard, null)),
            batch,
            (_, writer, _) -> {
              for (int offset = 0; offset < 100_000; offset++) {
                if (offset % 50_000 == 0) {
                  writer.resetShard(shard);
                }
                byte[] key = (offset / 50_000 + "-" + offset % 1000).getBytes(UTF_8);
                byte[] document = createDocument("title " + offset).getBytes(UTF_8);
                writer.writeChange(
                    shard, offset, Change.createChange(key, offset % 3 == 0 ? null : document));
              }
            });
    batch.flushRows();
    return sink.getRows(0);
  }

  private static void writeRecords(ReplicaFollower replica, RowWriter writer) throws IOException {
    if (replica.getShard().number() == 0) {
      throw new IOException("shard 0 is unreadable");
    }
    writer.resetShard(replica.getShard());
    for (int offset = 0; offset < RECORD_COUNT; offset++) {
      String key = replica.getShard() + "-" + offset;
      Change change = Change.createChange(key.getBytes(UTF_8), createDocument(key).getBytes(UTF_8));
      writer.writeChange(replica.getShard(), offset, change);
    }
  }
}
