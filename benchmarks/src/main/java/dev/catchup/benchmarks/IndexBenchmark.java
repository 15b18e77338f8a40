package dev.catchup.benchmarks;

import static dev.catchup.benchmarks.RooflineTable.BATCH_SIZE;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.catchup.benchmarks.Workload.Distribution;
import dev.catchup.core.copy.ChangeBatch;
import dev.catchup.core.copy.ChangeBatch.Operation;
import dev.catchup.core.copy.CopySession;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.round.CopyMessage.Snapshot;
import dev.catchup.core.round.SourceMessage.Judgement;
import dev.catchup.spi.KeyId;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Hash, index and digest update per write, with one round per 30,000 writes of a shard. */
final class IndexBenchmark {
  private static final Hasher128 HASHER = Hashing.xxh3_128(1);
  private static final int OPERATION_COUNT = 1 << 22;
  private static final int WRITES_PER_ROUND = 30_000;
  private static final Judgement JUDGEMENT =
      new Judgement(
          new AuditResult("", 0, 0, 0, 0, 0, 0, true, true, 0, 0, List.of(), 0, null),
          List.of(),
          -1);

  private final Workload workload;
  private final CopySession[] sessions;
  private final ChangeBatch[] batches;
  private final long[] positions;
  private final int keyCount;

  private IndexBenchmark(Workload workload, int shardCount) {
    this.workload = workload;
    sessions = new CopySession[shardCount];
    positions = new long[shardCount];
    batches = new ChangeBatch[shardCount];
    Arrays.setAll(batches, _ -> new ChangeBatch());
    keyCount = shardCount * workload.recordsPerShard;
    Arrays.setAll(sessions, CopySession::new);
  }

  static void runBenchmark(Workload workload) {
    new IndexBenchmark(workload, 1).measureRates();
    new IndexBenchmark(workload, workload.shardCount).measureRates();
  }

  private void measureRates() {
    try (Arena arena = Arena.ofConfined()) {
      RooflineTable roofline = new RooflineTable(arena, keyCount);
      int[] allKeys = IntStream.range(0, keyCount).toArray();
      writeRoofline(roofline, allKeys);
      writeProduct(allKeys);
      for (Distribution distribution : Distribution.values()) {
        int[] keys = Workload.sampleKeys(distribution, keyCount, OPERATION_COUNT);
        Measurements.printRate(
            "index, %dM keys, %s"
                .formatted(keyCount / 1_000_000, distribution.name().toLowerCase(Locale.ROOT)),
            Measurements.measureRate(keys.length, () -> writeProduct(keys)),
            Measurements.measureRate(keys.length, () -> writeRoofline(roofline, keys)));
      }
    }
    for (int shard = 0; shard < sessions.length; shard++) {
      Snapshot snapshot = finishRound(shard);
      Measurements.checkResult(
          snapshot.root().count() == workload.recordsPerShard, snapshot.root());
      sessions[shard].reset();
    }
  }

  private void writeProduct(int[] keys) {
    for (int key : keys) {
      int shard = key % sessions.length;
      long position = ++positions[shard];
      long rowHash = HASHER.hashBytesTo128Bits(workload.getDocument(position)).getAsLong();
      KeyId id = new KeyId(mixKey(key), key);
      if (batches[shard].addChange(
          Operation.PUT_RECORD, ChangeBatch.NO_ID, id, position, rowHash)) {
        batches[shard].applyTo(sessions[shard].getIndex());
      }
      if (position % WRITES_PER_ROUND == 0) {
        finishRound(shard);
      }
    }
  }

  private Snapshot finishRound(int shard) {
    batches[shard].applyTo(sessions[shard].getIndex());
    sessions[shard].setWatermark(positions[shard]);
    Snapshot snapshot = sessions[shard].takeSnapshot(null);
    sessions[shard].acceptJudgement(JUDGEMENT);
    return snapshot;
  }

  private void writeRoofline(RooflineTable table, int[] keys) {
    long[] batchKeys = new long[BATCH_SIZE];
    long[] highs = new long[BATCH_SIZE];
    long[] lows = new long[BATCH_SIZE];
    for (int index = 0; index < keys.length; index++) {
      HashValue128 hash = HASHER.hashBytesTo128Bits(workload.getDocument(index));
      batchKeys[index % BATCH_SIZE] = mixKey(keys[index]);
      highs[index % BATCH_SIZE] = hash.getMostSignificantBits();
      lows[index % BATCH_SIZE] = hash.getLeastSignificantBits();
      if (index % BATCH_SIZE == BATCH_SIZE - 1) {
        table.putBatch(batchKeys, highs, lows);
      }
    }
  }

  private static long mixKey(int key) {
    return HASHER.hashLongToLong(key);
  }
}
