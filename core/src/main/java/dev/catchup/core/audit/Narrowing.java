package dev.catchup.core.audit;

import static dev.catchup.core.digest.BucketDigests.BUCKET_COUNT;

import dev.catchup.core.digest.BucketDigests;
import dev.catchup.core.digest.Digest;
import dev.catchup.core.digest.PositionFilter;
import dev.catchup.core.digest.RangeSummary;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.index.KeyRange;
import dev.catchup.core.round.CopyMessage.Answer;
import dev.catchup.core.round.KeyReport.Overflow;
import dev.catchup.core.round.SourceMessage.Query;
import dev.catchup.core.round.TableRequest;
import dev.catchup.spi.KeyId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Corrects a model against one snapshot of the copy. It descends through ranges of key IDs, among
 * the records in the mismatched buckets of positions. See journal/large-losses.md.
 */
final class Narrowing {
  /**
   * A range whose digests differ.
   *
   * @param recordCount the higher of the two sides' counts
   * @param differenceCount how many records are expected to differ
   */
  record Mismatch(KeyRange range, long recordCount, long differenceCount) {}

  /**
   * The part of a descent that a round has left to the next one. The model forgets the keys beyond
   * the limit, so without this, differences that compaction excuses would hide every later loss.
   *
   * @param slices the mismatches of the first split
   * @param nextKeyHigh the keys below it have been compared
   */
  record Remainder(List<Mismatch> slices, long nextKeyHigh) {
    static final Remainder NONE = new Remainder(List.of(), 0);
  }

  /** A range of at most this many records is listed, which costs less than another round trip. */
  private static final int MAX_LISTED_RECORD_COUNT = 256;

  private static final int MAX_QUERIED_KEY_COUNT = 256;

  private final CopyModel model;

  /** In ascending order. */
  private final Deque<Mismatch> pendingMismatches = new ArrayDeque<>();

  /** Those that the descent may reach. It adds others only in the ranges that it has passed. */
  private final List<Deviation> remainingDeviations = new ArrayList<>();

  private boolean mayHaveUnstatedKey = true;
  private Remainder remainder;
  private PositionFilter filter = PositionFilter.NONE;
  private Query query = Query.createForRoot(List.of());
  private long correctionCount;

  /** At least this many records differed at the round's first root; 0 before that. */
  private long minDifferenceCount;

  private long agreedCount;
  private long maxAgreedCount;

  Narrowing(CopyModel model) {
    this.model = model;
    remainder = model.remainder;
    model.remainder = Remainder.NONE;
  }

  /** Limits {@code recordBudget}, since a reply adds no more keys, and a longer round is stale. */
  long limitBudget(long recordBudget) {
    return Math.min(recordBudget, TableRequest.MAX_KEY_COUNT - correctionCount);
  }

  /** Returns the number of keys for which the model was wrong. */
  long getCorrectionCount() {
    return correctionCount;
  }

  /**
   * Returns the extent of the differences at the root, less the keys that were found since, which
   * may leave a negative count. Records without positions lie in the first bucket, but may lack any
   * entry of the retained log.
   */
  @Nullable Overflow findRemainingMismatches(
      long firstPosition, long head, boolean isPositionless) {
    long recordCount = minDifferenceCount - correctionCount;
    if (filter.bucketMask() == 0) {
      return null;
    }
    long from = Math.max(filter.getFirstPosition(), firstPosition);
    long to = isPositionless ? head : Math.max(filter.getLastPosition(), from);
    return new Overflow(Math.min(from, head), Math.min(to, head), recordCount);
  }

  /** Returns how many of the copy's records were seen to be as the model has them. */
  long getAgreedCount() {
    return maxAgreedCount;
  }

  /** Chooses what to ask next, lowest ranges first. */
  Query createQuery(long recordBudget) {
    List<KeyRange> splitRanges = new ArrayList<>();
    List<KeyRange> listedRanges = new ArrayList<>();
    long remainingBudget = recordBudget;
    while (remainingBudget > 0 && !pendingMismatches.isEmpty()) {
      Mismatch mismatch = pendingMismatches.pop();
      if (mismatch.recordCount() <= MAX_LISTED_RECORD_COUNT || !mismatch.range().canSplit()) {
        listedRanges.add(mismatch.range());
        remainingBudget -= mismatch.recordCount();
      } else {
        // A range that the round will not reach need not be split.
        splitRanges.add(mismatch.range());
        remainingBudget -= Math.max(BUCKET_COUNT, mismatch.differenceCount());
      }
    }
    List<KeyId> keys = listUnstatedKeys();
    query =
        splitRanges.isEmpty() && listedRanges.isEmpty()
            ? Query.createForRoot(keys)
            : new Query(false, filter, splitRanges, listedRanges, keys, List.of());
    return query;
  }

  void applyAnswer(RoundTask task, Answer answer) {
    int expectedDigestCount = query.isRoot() ? 1 : query.splitRanges().size();
    if (answer.digests().size() != expectedDigestCount) {
      throw new IllegalArgumentException(
          "expected %d digests, found %d".formatted(expectedDigestCount, answer.digests().size()));
    }
    RangeSummary summary = query.createSummary();
    if (!query.isRoot()) {
      model.scanRanges(task, summary, remainingDeviations);
    }
    applyRecords(task, answer.records(), summary.getRecords());
    task.addAction(
        () -> {
          compareDigests(answer, summary);
          if (query.isRoot() && !pendingMismatches.isEmpty()) {
            collectDeviations(task);
          }
        });
  }

  /**
   * If the round ends before the roots match, the copy agent discards the states of wrong guesses.
   */
  private List<KeyId> listUnstatedKeys() {
    if (!mayHaveUnstatedKey) {
      return List.of();
    }
    List<KeyId> keys =
        model
            .getDeviations()
            .streamAll()
            .filter(deviation -> !deviation.isStated)
            .limit(MAX_QUERIED_KEY_COUNT)
            .map(deviation -> deviation.key)
            .toList();
    mayHaveUnstatedKey = keys.size() == MAX_QUERIED_KEY_COUNT;
    return keys;
  }

  private void collectDeviations(RoundTask task) {
    remainingDeviations.clear();
    long firstKeyHigh = pendingMismatches.element().range().prefix();
    Consumer<Deviation> collector =
        deviation -> {
          if (Long.compareUnsigned(deviation.key.high(), firstKeyHigh) >= 0) {
            remainingDeviations.add(deviation);
          }
        };
    task.addLoop(model.getDeviations().getActive(), collector);
    task.addLoop(() -> model.getDeviations().streamParked().iterator(), collector);
  }

  private void compareDigests(Answer answer, RangeSummary summary) {
    if (query.isRoot()) {
      beginDescent(compareRoots(answer.digests().getFirst()));
    }
    for (int index = summary.getDigests().size() - 1; index >= 0; index--) {
      KeyRange range = query.splitRanges().get(index);
      List<Mismatch> mismatches =
          findMismatches(range, summary.getDigests().get(index), answer.digests().get(index));
      if (range.equals(KeyRange.ALL)) {
        remainder = new Remainder(mismatches, 0);
      }
      pushMismatches(mismatches);
    }
    remainder =
        pendingMismatches.isEmpty()
            ? Remainder.NONE
            : new Remainder(remainder.slices(), findNextKeyHigh());
    model.remainder = remainder;
    maxAgreedCount = Math.max(maxAgreedCount, agreedCount);
  }

  /** The first pending range of a resumed descent may begin with keys that have been compared. */
  private long findNextKeyHigh() {
    KeyRange range = pendingMismatches.element().range();
    return range.containsKey(remainder.nextKeyHigh()) ? remainder.nextKeyHigh() : range.prefix();
  }

  /** Selects the mismatched buckets of positions, and returns their sum. */
  private Mismatch compareRoots(BucketDigests stated) {
    BucketDigests expected = model.getDigests().copyWidened(stated.getPositionBits());
    BucketDigests found = stated.copyWidened(expected.getPositionBits());
    agreedCount = 0; // A new descent counts the same records again.
    long bucketMask = 0;
    long recordCount = 0;
    long differenceCount = 0;
    for (int index = 0; index < BUCKET_COUNT; index++) {
      Mismatch mismatch = compareBucket(KeyRange.ALL, expected, found, index);
      if (mismatch != null) {
        bucketMask |= 1L << index;
        recordCount += mismatch.recordCount();
        differenceCount += mismatch.differenceCount();
      }
    }
    filter = new PositionFilter(expected.getPositionBits(), bucketMask);
    minDifferenceCount =
        minDifferenceCount > 0 ? minDifferenceCount : correctionCount + differenceCount;
    return new Mismatch(KeyRange.ALL, recordCount, differenceCount);
  }

  private void beginDescent(Mismatch root) {
    if (root.recordCount() <= MAX_LISTED_RECORD_COUNT) {
      remainder = Remainder.NONE;
    }
    // The last round did not finish, so the differences are probably dense. This round's filter may
    // select more records.
    List<Mismatch> slices = new ArrayList<>();
    for (Mismatch slice : remainder.slices()) {
      long recordCount = Math.max(slice.recordCount(), root.recordCount() / BUCKET_COUNT);
      slices.add(new Mismatch(slice.range(), recordCount, recordCount));
    }
    pushMismatches(slices);
    if (pendingMismatches.isEmpty() && root.differenceCount() > 0) {
      remainder = Remainder.NONE;
      pendingMismatches.push(root);
    }
  }

  /** Puts ascending {@code mismatches} first, except those that earlier rounds have passed. */
  private void pushMismatches(List<Mismatch> mismatches) {
    for (Mismatch mismatch : mismatches.reversed()) {
      if (Long.compareUnsigned(mismatch.range().getLastKeyHigh(), remainder.nextKeyHigh()) >= 0) {
        pendingMismatches.push(mismatch);
      }
    }
  }

  private void applyRecords(
      RoundTask task, List<StoredRecord> found, Map<KeyId, StoredRecord> expected) {
    task.addLoop(
        found,
        record -> {
          if (record.equals(expected.remove(record.key()))) {
            agreedCount++;
          } else if (model.setHeldRecord(record, true)) {
            correctionCount++;
          }
        });
    // Under another position, a record would be in a mismatched bucket, and so in the same list.
    task.addLoop(
        expected.keySet(),
        key -> {
          model.setHeldRecord(StoredRecord.createAbsent(key), true);
          correctionCount++;
        });
  }

  private List<Mismatch> findMismatches(
      KeyRange range, BucketDigests expected, BucketDigests found) {
    List<Mismatch> mismatches = new ArrayList<>();
    for (int index = 0; index < BUCKET_COUNT; index++) {
      Mismatch mismatch = compareBucket(range.getBucket(index), expected, found, index);
      if (mismatch != null) {
        mismatches.add(mismatch);
      }
    }
    return mismatches;
  }

  private @Nullable Mismatch compareBucket(
      KeyRange range, BucketDigests expected, BucketDigests found, int index) {
    Digest left = expected.getDigest(index);
    Digest right = found.getDigest(index);
    if (left.equals(right)) {
      agreedCount += left.count();
      return null;
    }
    return new Mismatch(
        range,
        Math.max(left.count(), right.count()),
        Math.max(1, Math.abs(left.count() - right.count())));
  }
}
