package dev.catchup.core.digest;

import static dev.catchup.core.index.KeyRange.BUCKET_BITS;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The digests of the buckets of a whole shard, by position, or of one range of key IDs.
 *
 * <p>The digests of a whole shard start at position 0 and merge pairs of buckets as the log grows,
 * so their size does not depend on its length.
 */
public final class BucketDigests implements RecordVisitor {
  public static final int BUCKET_COUNT = 1 << BUCKET_BITS;

  private static final int MAX_POSITION_BITS = 62;
  private static final int COUNT = 0;
  private static final int SUM_HIGH = 1;
  private static final int SUM_LOW = 2;
  private static final int STRIDE = 3;

  /** Never written. An empty table so needs no array of its own. */
  private static final long[] ZEROS = new long[BUCKET_COUNT * STRIDE];

  private long[] values = ZEROS;

  /** The buckets of a whole shard divide the positions below 2^positionBits. */
  private int positionBits = BUCKET_BITS;

  /** Creates the digests of no record. */
  public BucketDigests() {}

  public BucketDigests(int positionBits, List<Digest> buckets) {
    checkPositionBits(positionBits);
    this.positionBits = positionBits;
    if (buckets.size() != BUCKET_COUNT) {
      throw new IllegalArgumentException(
          "expected %d buckets, found %d".formatted(BUCKET_COUNT, buckets.size()));
    }
    for (int index = 0; index < BUCKET_COUNT; index++) {
      setDigest(index, buckets.get(index));
    }
  }

  public int getPositionBits() {
    return positionBits;
  }

  public Digest getDigest(int index) {
    int offset = index * STRIDE;
    return new Digest(values[offset + COUNT], values[offset + SUM_HIGH], values[offset + SUM_LOW]);
  }

  public List<Digest> listDigests() {
    return IntStream.range(0, BUCKET_COUNT).mapToObj(this::getDigest).toList();
  }

  public Digest computeRoot() {
    long count = 0;
    long high = 0;
    long low = 0;
    for (int offset = 0; offset < values.length; offset += STRIDE) {
      count += values[offset + COUNT];
      low += values[offset + SUM_LOW];
      high += values[offset + SUM_HIGH] + Digest.getCarry(low, values[offset + SUM_LOW]);
    }
    return new Digest(count, high, low);
  }

  /** Returns a copy of the digests of a whole shard with at least {@code minPositionBits}. */
  public BucketDigests copyWidened(int minPositionBits) {
    BucketDigests copy = new BucketDigests(positionBits, listDigests());
    while (copy.positionBits < minPositionBits) {
      copy.doubleRange();
    }
    return copy;
  }

  @Override
  public void addRecord(long keyHigh, long keyLow, long position, long fingerprint) {
    while (position >> positionBits > 0) {
      doubleRange();
    }
    addToBucket(getBucketIndex(position), keyHigh, keyLow, position, fingerprint);
  }

  @Override
  public void removeRecord(long keyHigh, long keyLow, long position, long fingerprint) {
    removeFromBucket(getBucketIndex(position), keyHigh, keyLow, position, fingerprint);
  }

  void addToBucket(int index, long keyHigh, long keyLow, long position, long fingerprint) {
    allocateValues();
    int offset = index * STRIDE;
    long low = Digest.HASHER.hashLongLongLongToLong(keyLow, position, fingerprint);
    long high = Digest.HASHER.hashLongLongLongToLong(keyHigh, position, fingerprint);
    values[offset + COUNT]++;
    values[offset + SUM_LOW] += low;
    values[offset + SUM_HIGH] += high + Digest.getCarry(values[offset + SUM_LOW], low);
  }

  void removeFromBucket(int index, long keyHigh, long keyLow, long position, long fingerprint) {
    allocateValues();
    int offset = index * STRIDE;
    long low = Digest.HASHER.hashLongLongLongToLong(keyLow, position, fingerprint);
    long high = Digest.HASHER.hashLongLongLongToLong(keyHigh, position, fingerprint);
    values[offset + COUNT]--;
    values[offset + SUM_HIGH] -= high + Digest.getCarry(values[offset + SUM_LOW], low);
    values[offset + SUM_LOW] -= low;
  }

  /** Replaces one version of a record with another. Either may be absent. */
  public void replaceRecord(
      long keyHigh,
      long keyLow,
      long oldPosition,
      long oldFingerprint,
      long position,
      long fingerprint) {
    if (oldFingerprint != Fingerprints.ABSENT) {
      removeRecord(keyHigh, keyLow, oldPosition, oldFingerprint);
    }
    if (fingerprint != Fingerprints.ABSENT) {
      addRecord(keyHigh, keyLow, position, fingerprint);
    }
  }

  @Override
  public String toString() {
    return "BucketDigests[positionBits=" + positionBits + ", root=" + computeRoot() + "]";
  }

  static void checkPositionBits(int positionBits) {
    if (positionBits < BUCKET_BITS || positionBits > MAX_POSITION_BITS) {
      throw new IllegalArgumentException("positionBits is out of range: " + positionBits);
    }
  }

  private int getBucketIndex(long position) {
    return (int) (Math.max(position, 0) >>> (positionBits - BUCKET_BITS));
  }

  @SuppressWarnings("ReferenceEquality")
  private void allocateValues() {
    if (values == ZEROS) {
      values = new long[ZEROS.length];
    }
  }

  private void doubleRange() {
    allocateValues();
    positionBits++;
    for (int index = 0; index < BUCKET_COUNT / 2; index++) {
      setDigest(index, getDigest(2 * index).addDigest(getDigest(2 * index + 1)));
    }
    Arrays.fill(values, values.length / 2, values.length, 0);
  }

  private void setDigest(int index, Digest digest) {
    allocateValues();
    values[index * STRIDE + COUNT] = digest.count();
    values[index * STRIDE + SUM_HIGH] = digest.sumHigh();
    values[index * STRIDE + SUM_LOW] = digest.sumLow();
  }
}
