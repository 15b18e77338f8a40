package dev.catchup.agent.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.catchup.agent.checkpoint.CheckpointDirectory;
import dev.catchup.agent.checkpoint.CheckpointFile;
import dev.catchup.agent.copy.RowChange.Kind;
import dev.catchup.agent.copy.audit.CopyShard;
import dev.catchup.agent.copy.feed.CopyFeed;
import dev.catchup.agent.support.Environment;
import dev.catchup.core.digest.Digest;
import dev.catchup.core.report.Reason;
import dev.catchup.core.round.RecordCells;
import dev.catchup.core.round.SourceMessage.Query;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyReader;
import dev.catchup.spi.copy.ResumableCopy;
import dev.catchup.spi.copy.RowCells;
import dev.catchup.spi.copy.Visibility;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class IndexCheckpointTest {
  private static final int SHARD_COUNT = 4;

  private final Queue<RowChange> addedRows = new ArrayDeque<>();
  private final Random random = new Random(1);

  @TempDir private Path directory;
  private boolean hasCells;

  @Test
  void replaysChangesToShardsThatWereWrittenEarlier() throws IOException {
    Map<Integer, CopyShard> original = writeCheckpointDuringChanges(300);
    Map<Integer, CopyShard> restored = createShards();

    assertThat(restoreShards(restored)).isTrue();

    assertThat(listStates(restored)).isEqualTo(listStates(original));
  }

  @Test
  void writesBeforeItsIntervalOnceTheChangesOutnumberTheRecords() throws IOException {
    writeCheckpointDuringChanges(300);
    Map<Integer, CopyShard> shards = createShards();
    CheckpointFile file = new CheckpointDirectory(directory).openFile("copy", "");
    IndexCheckpoint checkpoint =
        new IndexCheckpoint(file, new StoreLoop(Runnable::run), ShardId.indexById(shards));
    CopyFeed feed = TestShards.createFeed(new RandomReader(600_000), SHARD_COUNT);
    checkpoint.resumeFeed(feed, Set.of());

    checkpoint.readChanges(feed);
    checkpoint.continueWriting(feed, Duration.ofDays(1), Duration.ZERO);
    assertThat(file.getAppendedByteCount()).isZero();

    checkpoint.readChanges(feed);
    await()
        .pollInSameThread()
        .until(
            () -> {
              checkpoint.continueWriting(feed, Duration.ofDays(1), Duration.ZERO);
              return file.getAppendedByteCount() > 0;
            });
    checkpoint.close();
  }

  @Test
  void restoresTheCellsOfAJoinedView() throws IOException {
    hasCells = true;
    Map<Integer, CopyShard> original = writeCheckpointDuringChanges(300);

    Map<Integer, CopyShard> restored = createShards();
    assertThat(restoreShards(restored)).isTrue();

    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(listCells(restored.get(shard))).isEqualTo(listCells(original.get(shard)));
    }
    assertThat(listCells(restored.get(0))).anyMatch(record -> record.rows().size() > 1);
  }

  @Test
  void keepsPreviousCheckpointWhenWriteFails() throws IOException {
    Map<Integer, CopyShard> original = writeCheckpointDuringChanges(300);
    CheckpointDirectory checkpoints = new CheckpointDirectory(directory);
    CheckpointFile file = checkpoints.openFile("copy", "");

    boolean isAppended =
        file.append(
            output -> {
              output.write(new byte[1 << 20]);
              throw new IOException("No space left on device");
            });

    assertThat(isAppended).isFalse();
    assertThat(checkpoints.findProblem().reason()).isEqualTo(Reason.DISK_FULL);
    assertThat(directory.resolve("checkpoints/copy.tmp")).doesNotExist();
    Map<Integer, CopyShard> restored = createShards();
    assertThat(restoreShards(restored)).isTrue();
    assertThat(listStates(restored)).isEqualTo(listStates(original));
  }

  /** Half of the mutated files get a matching checksum, so that they reach the decoder. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void loadsOrDiscardsMutatedFile() throws IOException {
    writeCheckpointDuringChanges(3);
    Path path = directory.resolve("checkpoints/copy");
    byte[] original = Files.readAllBytes(path);
    for (int trial = 0; trial < 4000; trial++) {
      byte[] bytes = original.clone();
      int bodyLength = bytes.length - Integer.BYTES;
      bytes[random.nextInt(trial % 4 < 2 ? 64 : bodyLength)] ^= (byte) (1 + random.nextInt(255));
      boolean hasMatchingChecksum = trial % 2 == 0;
      if (hasMatchingChecksum) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, bodyLength);
        ByteBuffer.wrap(bytes).putInt(bodyLength, (int) checksum.getValue());
      }
      Files.write(path, bytes);
      Map<Integer, CopyShard> shards = createShards();

      if (!restoreShards(shards)) {
        assertThat(listStates(shards)).isEqualTo(listStates(createShards()));
      } else {
        assertThat(hasMatchingChecksum).as("trial %d", trial).isTrue();
      }
    }
  }

  /** Writes one shard after each batch of changes, and returns the shards in their final state. */
  private Map<Integer, CopyShard> writeCheckpointDuringChanges(int batchSize) throws IOException {
    Map<Integer, CopyShard> shards = createShards();
    IndexCheckpoint checkpoint = openCheckpoint(shards);
    CopyFeed feed = TestShards.openFeed(new RandomReader(batchSize), SHARD_COUNT);
    for (int step = 0; step < SHARD_COUNT; step++) {
      checkpoint.readChanges(feed);
      checkpoint.writeShards(feed, Duration.ZERO);
      listStates(shards); // Pins snapshots, so that later shards are written with undo logs.
    }
    checkpoint.close();
    return shards;
  }

  /** Uses one pair of row methods per shard, and removes only added rows, as a reader must. */
  private RowChange createChange() {
    int shard = random.nextInt(SHARD_COUNT);
    boolean isRemoval = random.nextInt(3) == 0;
    Kind kind =
        switch (shard) {
          case 0 -> isRemoval ? Kind.DELETE_ROW : Kind.PUT_ROW;
          case 1 -> Kind.ADD_ROW;
          case 3 -> isRemoval ? Kind.DELETE_KEYED_ROW : Kind.PUT_KEYED_ROW;
          default -> isRemoval ? Kind.DELETE_RECORD : Kind.PUT_RECORD;
        };
    if (random.nextInt(30) == 0) {
      kind = shard == 2 ? Kind.RESET_SHARD : Kind.SET_WATERMARK;
    }
    if (kind == Kind.ADD_ROW && isRemoval && !addedRows.isEmpty()) {
      RowChange added = addedRows.remove();
      return new RowChange(
          Kind.REMOVE_ROW, ShardId.of(shard), added.rowId(), added.key(), 0, added.rowHash());
    }
    KeyId rowId = shard == 3 ? new KeyId(0, random.nextInt(8)) : createKey();
    RowChange change =
        new RowChange(
            kind, ShardId.of(shard), rowId, createKey(), random.nextInt(1000), random.nextLong());
    if (kind == Kind.ADD_ROW) {
      addedRows.add(change);
    }
    return change;
  }

  private boolean restoreShards(Map<Integer, CopyShard> shards) {
    CopyFeed feed = TestShards.createFeed(new RandomReader(0), SHARD_COUNT);
    openCheckpoint(shards).resumeFeed(feed, Set.of());
    return feed.isOpen();
  }

  private KeyId createKey() {
    return new KeyId(random.nextInt(50) * 0x9E3779B97F4A7C15L, 1);
  }

  private IndexCheckpoint openCheckpoint(Map<Integer, CopyShard> shards) {
    return new IndexCheckpoint(
        new CheckpointDirectory(directory).openFile("copy", ""),
        new StoreLoop(Runnable::run),
        ShardId.indexById(shards));
  }

  private Map<Integer, CopyShard> createShards() {
    Map<Integer, CopyShard> shards = new TreeMap<>();
    for (int number = 0; number < SHARD_COUNT; number++) {
      shards.put(number, TestShards.createShard(number, Environment.SYSTEM));
    }
    return shards;
  }

  /** Also checks that the cells of each record add up to its fingerprint. */
  private static List<RecordCells> listCells(CopyShard shard) {
    shard.getSession().takeSnapshot(shard.getTable(), 0, 0);
    List<KeyId> keys =
        IntStream.range(0, 50).mapToObj(key -> new KeyId(key * 0x9E3779B97F4A7C15L, 1)).toList();
    List<RecordCells> records =
        shard.getSession().answerQuery(Query.createForCells(keys), 0).orElseThrow().cells();
    assertThat(records)
        .allMatch(
            record ->
                record.computeFingerprint() == shard.getIndex().findFingerprint(record.key()));
    return records;
  }

  private static List<Map.Entry<Long, Digest>> listStates(Map<Integer, CopyShard> shards) {
    return shards.values().stream()
        .map(shard -> shard.getSession().takeSnapshot(shard.getTable(), 0, 0))
        .map(snapshot -> Map.entry(snapshot.watermark(), snapshot.root()))
        .toList();
  }

  private final class RandomReader implements CopyReader, ResumableCopy.Reader {
    private final int batchSize;

    RandomReader(int batchSize) {
      this.batchSize = batchSize;
    }

    @Override
    public Visibility poll(CopyBatch batch, Duration maxWait) {
      for (int index = 0; index < batchSize; index++) {
        RowChange change = createChange();
        change.applyTo(batch);
        if (hasCells && change.kind().name().matches("PUT_.*|ADD_ROW")) {
          RowCells.Builder cells = new RowCells.Builder();
          cells.addTerm(1, 0, change.rowHash() - 7);
          cells.addTerm(2, index, 7);
          batch.getShard(change.shard()).setLastRowCells(cells.drainCells());
        }
      }
      return Visibility.IMMEDIATE;
    }

    @Override
    public void writeCheckpoint(DataOutput output) throws IOException {
      output.writeByte(0);
    }

    @Override
    public void close() {}
  }
}
