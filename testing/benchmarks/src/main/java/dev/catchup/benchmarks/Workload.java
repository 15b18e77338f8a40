package dev.catchup.benchmarks;

import dev.catchup.testbed.common.document.DocumentGenerator;
import dev.catchup.testbed.common.document.KeyKind;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The documents and the key distributions that the benchmarks share. */
final class Workload {
  enum Distribution {
    UNIFORM,
    ZIPF;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private static final int DOCUMENT_COUNT = 1024;
  static final double ZIPF_EXPONENT = 0.99;

  final int shardCount;
  final int recordsPerShard;
  final int documentBytes;
  private final byte[][] documents;

  Workload(int shardCount, int recordsPerShard, int documentBytes) {
    this.shardCount = shardCount;
    this.recordsPerShard = recordsPerShard;
    this.documentBytes = documentBytes;
    DocumentGenerator generator = new DocumentGenerator(1);
    documents =
        IntStream.range(0, DOCUMENT_COUNT)
            .mapToObj(
                index ->
                    generator.generateDocument(
                        KeyKind.REGULAR, documentBytes, 1_800_000_000_000L + index))
            .toArray(byte[][]::new);
  }

  byte[] getDocument(long index) {
    return documents[(int) (index & (DOCUMENT_COUNT - 1))];
  }

  /** Returns key numbers below {@code keyCount}; Zipf by the inverse of its continuous CDF. */
  static int[] sampleKeys(Distribution distribution, int keyCount, int sampleCount) {
    double power = 1 - ZIPF_EXPONENT;
    double scale = Math.pow(keyCount + 1.0, power) - 1;
    return new SplittableRandom(2)
        .doubles(sampleCount)
        .map(
            u ->
                distribution == Distribution.UNIFORM
                    ? u * keyCount
                    : Math.pow(1 + u * scale, 1 / power) - 1)
        .mapToInt(rank -> Math.min((int) rank, keyCount - 1))
        .toArray();
  }
}
