package dev.catchup.core.inference;

import static dev.catchup.core.inference.RangeSearch.MIN_SCORE;
import static dev.catchup.core.inference.RangeSearch.UNWRITTEN_KEY_PENALTY;

import dev.catchup.core.inference.RangeSearch.Vote;
import dev.catchup.core.source.ChangeHistory;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the earliest range of the log whose keys are those that the copy has just written.
 *
 * <p>An applier works through a contiguous range, whichever versions it stores. Duplicates and
 * repairs are scattered over the log, and a replay lies below the applier's known position.
 */
final class WriteAligner {
  /** A range may reach the required score by chance with a probability of e to the minus this. */
  private static final double SIGNIFICANCE = 12;

  private static final int MIN_CONTROL_VOTE_COUNT = 32;
  private static final int MAX_CONTROL_VOTE_COUNT = 256;
  private static final int MAX_CONTROL_ENTRY_COUNT = 4096;

  /** Beyond this many writes, only a sample of the keys is followed. */
  private static final int MAX_WRITE_COUNT = 4096;

  /**
   * A key is hot if it was rewritten {@link #HOT_REWRITE_COUNT} times within such a period. Its
   * writes fit any range, so it does not score. The longer period serves a table in which most keys
   * are too hot for a significant score under the shorter one.
   */
  private static final List<Duration> HOT_PERIODS =
      List.of(Duration.ofSeconds(4), Duration.ofSeconds(60));

  private static final int HOT_REWRITE_COUNT = 4;

  /** A lookup that takes more rounds than this is abandoned. */
  private static final int MAX_COMPACTED_RANGE_COUNT = 8;

  /**
   * The last write of a key.
   *
   * @param position of the stored version, or {@link Positions#NONE} if that is not new
   * @param rewriteNanos see {@link #measureRewriteNanos}
   */
  private record Write(long position, long rewriteNanos, long roundNumber) {}

  /** The writes from {@code firstRoundNumber} on, under one definition of a hot key. */
  private record Batch(long firstRoundNumber, long hotNanos) {
    boolean containsWrite(@Nullable Write write) {
      return write != null && write.roundNumber() >= firstRoundNumber;
    }

    boolean isHot(long rewriteNanos) {
      return rewriteNanos < hotNanos;
    }
  }

  /** A range that fits the writes of a round only if compaction has removed entries from it. */
  private record CompactedRange(long endPosition, long roundNumber, BooleanSupplier isRemoved) {}

  private final SourceShard source;
  private final ChangeHistory history;
  private final int projection;
  private final Map<KeyId, Write> writes = new HashMap<>();
  private final Deque<CompactedRange> compactedRanges = new ArrayDeque<>();

  /** A key is in the sample if these bits of its ID are zero. */
  private long sampleMask;

  /** Counts only the rounds in which the copy wrote a new version. */
  private long roundNumber;

  private boolean hasNewVersion;

  WriteAligner(SourceShard source, int projection) {
    this.source = source;
    this.projection = projection;
    history = source.getHistory();
  }

  /** Adds a write of this round; {@code version} is null if it stored nothing new. */
  void addWrite(KeyId key, @Nullable SourceVersion version) {
    SourceVersion known = version == null ? source.getLatestVersion(key, projection) : version;
    long position = version == null ? Positions.NONE : version.position();
    putWrite(key, new Write(position, measureRewriteNanos(known.entryIndex()), roundNumber));
  }

  /** Adds a write that an entry which was just passed may have caused. It counts as a hot key's. */
  void addAmbiguousWrite(KeyId key) {
    putWrite(key, new Write(Positions.NONE, 0, roundNumber));
  }

  /**
   * Ends a round, and returns the applier's position, which is at least {@code previousPosition}.
   *
   * @param lookup null unless the log may be compacted
   */
  long advancePosition(long previousPosition, @Nullable RemovalLookup lookup) {
    long position = Math.max(previousPosition, acceptCompactedRanges());
    if (!hasNewVersion) {
      return position;
    }
    long alignedPosition = Math.max(position, alignRecentWrites(position, false));
    if (alignedPosition > position) {
      forgetWritesThrough(roundNumber);
    } else if (lookup != null) {
      proposeCompactedRange(position, lookup);
    }
    hasNewVersion = false;
    roundNumber++;
    return alignedPosition;
  }

  /** A topic's policy proves nothing, so the range waits for a lookup of its last omitted entry. */
  private void proposeCompactedRange(long position, RemovalLookup lookup) {
    long endPosition = alignRecentWrites(position, true);
    Batch lastRound = new Batch(roundNumber, 0);
    long firstEntry = history.findIndexAbove(position);
    for (long entry = history.findIndexAbove(endPosition) - 1; entry >= firstEntry; entry--) {
      if (getVote(lastRound, entry) == Vote.UNWRITTEN && isOverwritten(entry)) {
        BooleanSupplier isRemoved = lookup.requestLookup(history.getPosition(entry));
        compactedRanges.addLast(new CompactedRange(endPosition, roundNumber, isRemoved));
        break;
      }
    }
    if (compactedRanges.size() > MAX_COMPACTED_RANGE_COUNT) {
      compactedRanges.removeFirst();
    }
  }

  private long acceptCompactedRanges() {
    long position = Positions.NONE;
    for (Iterator<CompactedRange> ranges = compactedRanges.iterator(); ranges.hasNext(); ) {
      CompactedRange range = ranges.next();
      if (range.isRemoved().getAsBoolean()) {
        ranges.remove();
        forgetWritesThrough(range.roundNumber());
        position = Math.max(position, range.endPosition());
      }
    }
    return position;
  }

  private void forgetWritesThrough(long lastRoundNumber) {
    writes.values().removeIf(write -> write.roundNumber() <= lastRoundNumber);
    sampleMask = writes.isEmpty() ? 0 : sampleMask;
  }

  private void putWrite(KeyId key, Write write) {
    if (isSampled(key.low())) {
      writes.put(key, write);
      hasNewVersion |= write.position() != Positions.NONE;
    }
    if (writes.size() > MAX_WRITE_COUNT) {
      sampleMask = sampleMask << 1 | 1;
      writes.keySet().removeIf(written -> !isSampled(written.low()));
    }
  }

  /** Tries the last 1, 2, 4... rounds: reordered or rare writes fill a range only over several. */
  private long alignRecentWrites(long position, boolean isCompacted) {
    long oldestRoundNumber =
        writes.values().stream().mapToLong(Write::roundNumber).min().orElse(roundNumber);
    // A position below the floor has no entries before it that could serve as the control.
    long startEntry =
        position < source.getHistoryFloor()
            ? Math.min(history.getFirstIndex() + MIN_CONTROL_VOTE_COUNT, history.getEndIndex())
            : history.findIndexAbove(position);
    long alignedPosition = Positions.NONE;
    for (Duration hotPeriod : HOT_PERIODS) {
      long endPosition = Positions.NONE;
      for (long count = 1;
          endPosition <= position && count / 2 <= roundNumber - oldestRoundNumber;
          count *= 2) {
        endPosition =
            alignBatch(
                new Batch(roundNumber - count + 1, hotPeriod.toNanos()), startEntry, isCompacted);
      }
      alignedPosition = Math.max(alignedPosition, endPosition);
    }
    return alignedPosition;
  }

  private long alignBatch(Batch batch, long startEntry, boolean isCompacted) {
    var newVersions =
        writes.values().stream()
            .filter(write -> batch.containsWrite(write) && !batch.isHot(write.rewriteNanos()))
            .mapToLong(Write::position)
            .filter(position -> position != Positions.NONE)
            .summaryStatistics();
    if (newVersions.getCount() < MIN_SCORE) {
      return Positions.NONE;
    }
    int count = Math.toIntExact(newVersions.getCount());
    double significantScore = computeSignificantScore(batch, startEntry);
    return significantScore > count
        ? Positions.NONE
        : findRangeEnd(
            new RangeSearch(count, significantScore),
            startEntry,
            newVersions.getMax(),
            entry -> isCompacted && mayBeRemoved(batch, entry) ? Vote.NONE : getVote(batch, entry));
  }

  /**
   * Returns the score that chance does not explain. The entries before {@code startEntry} are the
   * control: they show how many keys of an unrelated range the batch has written too.
   */
  private double computeSignificantScore(Batch batch, long startEntry) {
    int voteCount = 0;
    int writtenCount = 0;
    long firstEntry =
        Math.max(history.getFirstIndex(), startEntry - MAX_CONTROL_ENTRY_COUNT * (sampleMask + 1));
    for (long entry = startEntry - 1;
        entry >= firstEntry && voteCount < MAX_CONTROL_VOTE_COUNT;
        entry--) {
      Vote vote = getVote(batch, entry);
      voteCount += vote == Vote.NONE ? 0 : 1;
      writtenCount += vote == Vote.APPLIED || vote == Vote.REWRITTEN ? 1 : 0;
    }
    double writtenShare = (writtenCount + 0.5) / Math.max(voteCount, MIN_CONTROL_VOTE_COUNT);
    // From this share on, the score of an unrelated range rises without a bound.
    double breakEvenShare = UNWRITTEN_KEY_PENALTY / (UNWRITTEN_KEY_PENALTY + 1.0);
    return writtenShare >= breakEvenShare
        ? Double.POSITIVE_INFINITY
        : SIGNIFICANCE / Math.log(breakEvenShare / writtenShare);
  }

  private long findRangeEnd(
      RangeSearch search, long startEntry, long maxPosition, LongFunction<Vote> voteFunction) {
    long entry = startEntry;
    while (entry < history.getEndIndex() && history.getPosition(entry) <= maxPosition) {
      long position = history.getPosition(entry);
      for (; entry < history.getEndIndex() && history.getPosition(entry) == position; entry++) {
        search.addVote(getKey(entry), voteFunction.apply(entry));
      }
      if (!search.endPosition(position)) {
        break;
      }
    }
    return search.getRangeEnd();
  }

  /**
   * Returns whether compaction may have kept an entry from the applier. It then scores neither way:
   * without a penalty, the writes of later versions would fit any range.
   */
  private boolean mayBeRemoved(Batch batch, long entry) {
    Write write = writes.get(getKey(entry));
    boolean isStored =
        write != null
            && batch.containsWrite(write)
            && write.position() == history.getPosition(entry);
    return !isStored && isOverwritten(entry);
  }

  private boolean isOverwritten(long entry) {
    return source.getLatestVersion(getKey(entry), projection).entryIndex() != entry;
  }

  private Vote getVote(Batch batch, long entry) {
    if (!isSampled(history.getKeyLow(entry))
        || history.getFingerprint(entry, projection)
            == history.getPreviousFingerprint(entry, projection)) {
      return Vote.NONE;
    }
    Write write = writes.get(getKey(entry));
    if (write == null || !batch.containsWrite(write)) {
      return batch.isHot(measureRewriteNanos(entry)) ? Vote.NONE : Vote.UNWRITTEN;
    }
    if (batch.isHot(write.rewriteNanos())) {
      return Vote.NONE;
    }
    return write.position() >= history.getPosition(entry) ? Vote.APPLIED : Vote.REWRITTEN;
  }

  /** Returns how long the key's last rewrites up to {@code entry} took, or the maximum value. */
  private long measureRewriteNanos(long entry) {
    long earlierEntry = entry;
    for (int count = 0; count < HOT_REWRITE_COUNT; count++) {
      if (earlierEntry >= history.getFirstIndex()) {
        earlierEntry = history.getPreviousIndex(earlierEntry);
      }
    }
    return earlierEntry < history.getFirstIndex()
        ? Long.MAX_VALUE
        : history.getCommitNanos(entry) - history.getCommitNanos(earlierEntry);
  }

  private KeyId getKey(long entry) {
    return new KeyId(history.getKeyHigh(entry), history.getKeyLow(entry));
  }

  private boolean isSampled(long keyLow) {
    return (keyLow & sampleMask) == 0;
  }
}
