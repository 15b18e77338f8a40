package dev.catchup.core.digest;

import dev.catchup.core.index.KeyRange;
import dev.catchup.spi.KeyId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes, in one scan, the bucket digests of some ranges and the records of others. It ignores
 * the records outside of them, and those that its filter excludes.
 */
public final class RangeSummary implements RecordVisitor {
  private final PositionFilter filter;
  private final KeyRange[] sortedRanges;

  /** Parallel to {@code sortedRanges}; null where the records are listed. */
  private final @Nullable BucketDigests[] digestsByIndex;

  private final List<BucketDigests> digests;
  private final Map<KeyId, StoredRecord> records = new HashMap<>();

  /** The last result of {@link #findRange}. A scan delivers the keys of one range together. */
  private int lastIndex;

  /** No two of the ranges may overlap. */
  public RangeSummary(
      PositionFilter filter, List<KeyRange> splitRanges, List<KeyRange> listedRanges) {
    this.filter = filter;
    sortedRanges =
        Stream.concat(splitRanges.stream(), listedRanges.stream())
            .sorted()
            .toArray(KeyRange[]::new);
    digestsByIndex = new BucketDigests[sortedRanges.length];
    digests = splitRanges.stream().map(_ -> new BucketDigests()).toList();
    for (int index = 0; index < splitRanges.size(); index++) {
      digestsByIndex[findRange(splitRanges.get(index).prefix())] = digests.get(index);
    }
  }

  /** Returns all ranges, in ascending order. */
  public List<KeyRange> getRanges() {
    return Arrays.asList(sortedRanges);
  }

  public boolean containsKey(KeyId key) {
    return findRange(key.high()) >= 0;
  }

  /** Returns the digests in the order of {@code splitRanges}. */
  public List<BucketDigests> getDigests() {
    return digests;
  }

  public Map<KeyId, StoredRecord> getRecords() {
    return records;
  }

  @Override
  public void addRecord(long keyHigh, long keyLow, long position, long fingerprint) {
    int index = filter.containsPosition(position) ? findRange(keyHigh) : -1;
    if (index < 0) {
      return;
    }
    BucketDigests buckets = digestsByIndex[index];
    if (buckets != null) {
      int bucket = sortedRanges[index].getBucketIndex(keyHigh);
      buckets.addToBucket(bucket, keyHigh, keyLow, position, fingerprint);
    } else {
      KeyId key = new KeyId(keyHigh, keyLow);
      records.put(key, new StoredRecord(key, position, fingerprint));
    }
  }

  @Override
  public void removeRecord(long keyHigh, long keyLow, long position, long fingerprint) {
    int index = filter.containsPosition(position) ? findRange(keyHigh) : -1;
    if (index < 0) {
      return;
    }
    BucketDigests buckets = digestsByIndex[index];
    if (buckets != null) {
      int bucket = sortedRanges[index].getBucketIndex(keyHigh);
      buckets.removeFromBucket(bucket, keyHigh, keyLow, position, fingerprint);
    } else {
      records.remove(new KeyId(keyHigh, keyLow));
    }
  }

  /** Returns the index of the range that contains a key, or -1. */
  private int findRange(long keyHigh) {
    if (lastIndex < sortedRanges.length && sortedRanges[lastIndex].containsKey(keyHigh)) {
      return lastIndex;
    }
    int low = 0;
    int high = sortedRanges.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(sortedRanges[middle].prefix(), keyHigh) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (low == 0 || !sortedRanges[low - 1].containsKey(keyHigh)) {
      return -1;
    }
    lastIndex = low - 1;
    return lastIndex;
  }
}
