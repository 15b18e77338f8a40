package dev.catchup.testbed.runner.load;

import dev.catchup.testbed.common.document.DocumentGenerator;
import dev.catchup.testbed.common.document.KeyKind;
import dev.catchup.testbed.common.scenario.Workload;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.jspecify.annotations.Nullable;

/**
 * Generates the writes of one shard. The sequence of keys depends on the seed and on the requests
 * of faults, never on timing. Not thread-safe.
 */
final class ShardWrites {
  /** One initial record in this many is cold, and one is cold and deletable. */
  private static final int COLD_PERIOD = 10;

  private final int shard;
  private final Workload workload;
  private final SplittableRandom random;
  private final DocumentGenerator documents;
  private final BitSet liveRegularKeys = new BitSet();
  private int regularKeyCount;
  private int coldKeyCount;
  private int deletableKeyCount;
  private int deletedKeyCount;

  /** A record of the source log; a null {@code value} is a tombstone. */
  static final class Write {
    final String key;
    final byte @Nullable [] value;

    Write(String key, byte @Nullable [] value) {
      this.key = key;
      this.value = value;
    }
  }

  ShardWrites(int shard, Workload workload, SplittableRandom random) {
    this.shard = shard;
    this.workload = workload;
    this.random = random;
    documents = new DocumentGenerator(random.nextLong(), workload.bodyText());
  }

  /** Returns the shard's initial record number {@code index}, counted from 0. */
  Write createInitialWrite(long index) {
    if (index == 0) {
      return createRequestedWrite(WriteKind.HOT_UPDATE);
    }
    return switch ((int) (index % COLD_PERIOD)) {
      case 1 -> createRequestedWrite(WriteKind.COLD_INSERT);
      case 3 -> createRequestedWrite(WriteKind.COLD_DELETABLE_INSERT);
      default -> writeRegularKey(regularKeyCount, KeyKind.REGULAR);
    };
  }

  Write createWorkloadWrite() {
    double sample = random.nextDouble();
    if (sample < workload.mix().delete()) {
      return deleteRegularKey();
    }
    if (sample < workload.mix().delete() + workload.mix().insert()) {
      return writeRegularKey(regularKeyCount, KeyKind.REGULAR);
    }
    return updateKey(KeyKind.REGULAR);
  }

  Write createRequestedWrite(WriteKind kind) {
    return switch (kind) {
      // Only documents of the regular kind may be archived, which the listing view would ignore.
      case UPDATE -> updateKey(KeyKind.COLD);
      case DELETE -> deleteRegularKey();
      case HOT_UPDATE -> writeKey(KeyKind.HOT, 0, KeyKind.HOT);
      case HOT_DELETE -> new Write(KeyKind.HOT.createKey(shard, 0), null);
      case COLD_INSERT -> writeKey(KeyKind.COLD, coldKeyCount++, KeyKind.COLD);
      case COLD_DELETABLE_INSERT ->
          writeKey(KeyKind.COLD_DELETABLE, deletableKeyCount++, KeyKind.COLD_DELETABLE);
      case COLD_DELETE ->
          new Write(KeyKind.COLD_DELETABLE.createKey(shard, deletedKeyCount++), null);
    };
  }

  int countDeletableRecords() {
    return deletableKeyCount - deletedKeyCount;
  }

  /** Writes a key of Zipf rank, re-creating it if it was deleted. Rank 1 is the hot key. */
  private Write updateKey(KeyKind documentKind) {
    int rank =
        RejectionInversionZipfSampler.of(random::nextLong, regularKeyCount + 1, workload.keySkew())
            .sample();
    return rank == 1
        ? createRequestedWrite(WriteKind.HOT_UPDATE)
        : writeRegularKey(rank - 2, documentKind);
  }

  /** Deletes a uniformly chosen live key, or inserts one if there is none. */
  private Write deleteRegularKey() {
    if (liveRegularKeys.isEmpty()) {
      return writeRegularKey(regularKeyCount, KeyKind.REGULAR);
    }
    int index = liveRegularKeys.nextSetBit(random.nextInt(liveRegularKeys.length()));
    liveRegularKeys.clear(index);
    return new Write(KeyKind.REGULAR.createKey(shard, index), null);
  }

  private Write writeRegularKey(int index, KeyKind documentKind) {
    regularKeyCount = Math.max(regularKeyCount, index + 1);
    liveRegularKeys.set(index);
    return writeKey(KeyKind.REGULAR, index, documentKind);
  }

  private Write writeKey(KeyKind keyKind, int index, KeyKind documentKind) {
    int valueBytes =
        Math.max(
            DocumentGenerator.MIN_VALUE_BYTES,
            random.nextInt(workload.valueBytes().min(), workload.valueBytes().max() + 1));
    return new Write(
        keyKind.createKey(shard, index),
        documents.generateDocument(documentKind, valueBytes, System.currentTimeMillis()));
  }
}
