package dev.catchup.testbed.runner.latency.plugin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyBatch;
import dev.catchup.spi.copy.CopyReader;
import dev.catchup.spi.copy.Visibility;
import dev.catchup.spi.copy.Watermark;
import dev.catchup.testbed.common.document.KeyKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Applies the {@link MirrorLog}, and loses one record in each second in which that grows. */
final class MirrorReader implements CopyReader {
  private static final long READ_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final long DAMAGE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Keeps the copy behind each source agent, also one whose reader was switched off first. */
  private static final int HELD_FRAME_COUNT = 8;

  private record ColdKey(int shard, KeyId key) {}

  private final FileChannel channel;
  private final RowHasher hasher;
  private final RowHasher.JsonRowHasher documentHasher;
  private final Map<Integer, Long> positionsByShard = new HashMap<>();
  private final Deque<ByteBuffer> frames = new ArrayDeque<>();

  /** No write repairs these, or changes them while a reader is off. */
  private final Deque<ColdKey> coldKeys = new ArrayDeque<>();

  private long damageNanos = System.nanoTime();
  private boolean isReset;

  MirrorReader(Path file, Set<ShardId> shards, RowHasher hasher) throws IOException {
    this.hasher = hasher;
    documentHasher = hasher.createJsonRowHasher("_position", new BitSet());
    shards.forEach(shard -> positionsByShard.put(shard.number(), Positions.BEFORE_FIRST));
    channel = FileChannel.open(file);
  }

  @Override
  public Visibility poll(CopyBatch batch, Duration maxWait) throws IOException {
    if (!isReset) {
      batch.getShards().forEach(CopyBatch.Shard::reset);
      isReset = true;
    }
    LockSupport.parkNanos(Math.min(maxWait.toNanos(), READ_INTERVAL_NANOS));
    while (MirrorLog.readFrame(channel).map(frames::add).isPresent()) {
      if (frames.size() > HELD_FRAME_COUNT) {
        MirrorLog.visitFrame(
            frames.remove(),
            (shard, position, key, document) -> applyRecord(batch, shard, position, key, document));
        loseRecordIfDue(batch);
      }
    }
    return Visibility.IMMEDIATE;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void applyRecord(
      CopyBatch batch,
      int shard,
      long position,
      byte @Nullable [] key,
      byte @Nullable [] document) {
    Long appliedPosition = positionsByShard.get(shard);
    // Two agents may read a shard. Each write of the load has a position of its own.
    if (appliedPosition == null || position < appliedPosition + (key == null ? 0 : 1)) {
      return;
    }
    positionsByShard.put(shard, position);
    CopyBatch.Shard output = batch.getShard(shard);
    if (key == null) {
      output.setWatermark(Watermark.of(position));
      return;
    }
    KeyId id = hasher.hashKey(key, 0, key.length);
    if (document == null) {
      output.deleteRecord(id);
      return;
    }
    output.putRecord(id, position, documentHasher.hashRow(document, 0, document.length).hash());
    if (KeyKind.COLD.matchesKey(new String(key, UTF_8))) {
      coldKeys.add(new ColdKey(shard, id));
    }
  }

  private void loseRecordIfDue(CopyBatch batch) {
    if (System.nanoTime() - damageNanos >= DAMAGE_INTERVAL_NANOS && !coldKeys.isEmpty()) {
      damageNanos = System.nanoTime();
      ColdKey lost = coldKeys.remove();
      batch.getShard(lost.shard()).deleteRecord(lost.key());
    }
  }
}
