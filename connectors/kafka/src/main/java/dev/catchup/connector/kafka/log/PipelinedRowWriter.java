package dev.catchup.connector.kafka.log;

import dev.catchup.connector.kafka.format.Change;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.copy.CopyBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Leaves the hashing and indexing of one replica's records to other threads, which is two thirds of
 * the work. Only the decoding needs the order of the log, and the rows are added in that order.
 */
final class PipelinedRowWriter extends RowWriter {
  /** {@code idleWriters} has one for each thread of {@code executor}. Thread-safe. */
  record Helpers(Executor executor, Queue<RowWriter> idleWriters) {}

  private record DecodedRecord(long offset, Change change) {}

  private static final int CHUNK_BYTE_COUNT = 128 << 10;
  private static final int RECORD_OVERHEAD_BYTE_COUNT = 128;

  /** Covers the time for which a busy machine lets a thread wait. */
  private static final int MAX_PENDING_BYTE_COUNT = 4 << 20;

  private record PendingChunk(CompletableFuture<Void> addition, long byteCount) {}

  private final Helpers helpers;
  private final CopyBatch.Shard output;
  private final Deque<PendingChunk> pendingChunks = new ArrayDeque<>();
  private CompletableFuture<Void> lastAddition = CompletableFuture.completedFuture(null);
  private long pendingByteCount;
  private List<DecodedRecord> chunk = new ArrayList<>();
  private long chunkByteCount;

  PipelinedRowWriter(RowHasher hasher, CopyBatch batch, ShardId shard, Helpers helpers) {
    super(hasher, batch);
    this.helpers = helpers;
    output = batch.getShard(shard);
  }

  @Override
  void writeChange(ShardId shard, long offset, Change change) {
    chunk.add(new DecodedRecord(offset, change));
    chunkByteCount += RECORD_OVERHEAD_BYTE_COUNT + change.key.length + change.document.length;
    if (chunkByteCount >= CHUNK_BYTE_COUNT) {
      submitChunk();
    }
  }

  @Override
  void flushChanges() {
    lastAddition.join();
    hashChunk(chunk, this).forEach(row -> row.addTo(output));
    chunk.clear();
    chunkByteCount = 0;
  }

  private void submitChunk() {
    List<DecodedRecord> records = chunk;
    lastAddition =
        lastAddition.thenAcceptBoth(
            CompletableFuture.supplyAsync(() -> hashOnHelper(records), helpers.executor()),
            (_, rows) -> rows.forEach(row -> row.addTo(output)));
    pendingChunks.add(new PendingChunk(lastAddition, chunkByteCount));
    pendingByteCount += chunkByteCount;
    chunk = new ArrayList<>(records.size());
    chunkByteCount = 0;
    while (pendingByteCount > MAX_PENDING_BYTE_COUNT) {
      PendingChunk oldest = pendingChunks.remove();
      oldest.addition().join();
      pendingByteCount -= oldest.byteCount();
    }
  }

  private List<HashedRow> hashOnHelper(List<DecodedRecord> records) {
    RowWriter writer = helpers.idleWriters().remove();
    try {
      return hashChunk(records, writer);
    } finally {
      helpers.idleWriters().add(writer);
    }
  }

  private static List<HashedRow> hashChunk(List<DecodedRecord> records, RowWriter writer) {
    List<HashedRow> rows = new ArrayList<>(records.size());
    for (DecodedRecord record : records) {
      rows.add(writer.hashChange(record.offset(), record.change()));
    }
    return rows;
  }
}
