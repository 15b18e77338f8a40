package dev.catchup.agent.verify;

import dev.catchup.core.report.GapKind;
import dev.catchup.spi.Positions;
import dev.catchup.spi.verify.RowHashReader;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Reads keys that differed again, in steps. A key is correct as soon as the copy has held what the
 * source held at any time since the verification began. No read proves a key incorrect, since the
 * source may have had other versions in between. Nor do reads show a row that always has another
 * key; see {@link #needsFullAudit}.
 */
final class KeyRecheck {

  /** Why the reads end. */
  enum Outcome {
    MATCHED,
    /** The copy claims a position after a read of the source, and still differs. */
    CLAIMED,
    /** The copy has no watermark, and no key has matched for {@code max_lag}. */
    UNCLAIMED,
    BEHIND
  }

  /** So few keys are read in each step, which catches the short-lived versions of a hot one. */
  private static final int MAX_SAMPLED_KEY_COUNT = 1000;

  private static final int MAX_PASS_COUNT = 3;
  private static final long MIN_SAMPLING_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long ABSENT = 0;

  /** One key, with the sum of its rows' hashes in each read. */
  static final class Key {
    final byte[] handle;
    private final LongSet sourceHashes = new LongArraySet(2);
    private final LongSet copyHashes = new LongArraySet(2);
    private GapKind kind = GapKind.CORRUPT;

    /** Whether the scan found rows of the key in the source that the copy lacked altogether. */
    private final boolean wasAbsent;

    private Key(RowMatcher.UnmatchedRow row) {
      handle = row.keyHandle();
      wasAbsent = row.surplus() > 0;
    }

    /**
     * Describes the difference. A row in place of a row counts as corrupt, although it may be
     * stale.
     */
    GapKind getKind() {
      return kind;
    }

    /** Returns whether every read of the source has found the same rows. */
    boolean isResting() {
      return sourceHashes.size() == 1;
    }
  }

  private final Side source;
  private final Side copy;
  private final RowHashReader.Request tableRequest;
  private final Duration timeout;
  private final Duration maxLag;
  private final Long2ObjectMap<Key> keysByHash = new Long2ObjectOpenHashMap<>();
  private long startNanos;
  private long matchNanos;
  private long head = Positions.NONE;
  private int passCount;
  private boolean needsFullAudit;

  KeyRecheck(
      Side source,
      Side copy,
      RowHashReader.Request tableRequest,
      List<RowMatcher.UnmatchedRow> rows,
      Duration timeout,
      Duration maxLag) {
    this.source = source;
    this.copy = copy;
    this.tableRequest = tableRequest;
    this.timeout = timeout;
    this.maxLag = maxLag;
    rows.forEach(row -> keysByHash.put(row.keyHash(), new Key(row)));
  }

  /** Returns the keys that have not matched. */
  Collection<Key> getKeys() {
    return keysByHash.values();
  }

  /**
   * Returns whether a key has matched only because the source changed it. The log alone tells a
   * deleted row from a lost one whose key was updated, or whose place an equal row has taken.
   */
  boolean needsFullAudit() {
    return needsFullAudit;
  }

  /** Returns empty if it needs another step. */
  Optional<Outcome> runStep() throws SideException {
    if (head == Positions.NONE) {
      readKeys(source);
      readKeys(copy);
      head = readHead();
      startNanos = System.nanoTime();
      matchNanos = startNanos;
    }
    if (keysByHash.isEmpty()) {
      return Optional.of(Outcome.MATCHED);
    }
    OptionalLong watermark = copy.readPosition(tableRequest.shard());
    long nowNanos = System.nanoTime();
    boolean hasPassed = watermark.isPresent() && watermark.getAsLong() >= head;
    boolean isLate = nowNanos - startNanos > timeout.toNanos();
    boolean isOverdue = watermark.isEmpty() && (isLate || nowNanos - matchNanos > maxLag.toNanos());
    if (hasPassed || isLate || isOverdue || isCheap()) {
      readKeys(copy);
      readKeys(source);
    }
    if (keysByHash.isEmpty()) {
      return Optional.of(Outcome.MATCHED);
    } else if (hasPassed) {
      return finishPass(nowNanos);
    } else if (isOverdue && (isLate || nowNanos - matchNanos > 0)) {
      return Optional.of(Outcome.UNCLAIMED);
    }
    return isLate
        ? Optional.of(passCount > 0 ? Outcome.CLAIMED : Outcome.BEHIND)
        : Optional.empty();
  }

  /** The first head may precede an asynchronous commit that the first read saw. */
  private Optional<Outcome> finishPass(long nowNanos) throws SideException {
    long previousHead = head;
    head = readHead();
    passCount++;
    boolean hasRestingKey = getKeys().stream().anyMatch(Key::isResting);
    return (hasRestingKey && (passCount > 1 || head == previousHead))
            || (passCount >= MAX_PASS_COUNT && nowNanos - startNanos > MIN_SAMPLING_NANOS)
        ? Optional.of(Outcome.CLAIMED)
        : Optional.empty();
  }

  private long readHead() throws SideException {
    return source.readPosition(tableRequest.shard()).orElseThrow();
  }

  private boolean isCheap() {
    return hasKey()
        ? keysByHash.size() <= MAX_SAMPLED_KEY_COUNT
        : tableRequest.layout().byteCount() <= tableRequest.stepByteCount();
  }

  private boolean hasKey() {
    return !tableRequest.layout().keyNames().isEmpty();
  }

  private void readKeys(Side side) throws SideException {
    if (keysByHash.isEmpty()) {
      return;
    }
    Long2LongMap hashesByKey = side.runRead(_ -> readHashes(side));
    int previousCount = keysByHash.size();
    keysByHash
        .long2ObjectEntrySet()
        .removeIf(
            entry ->
                recordHash(
                    entry.getValue(),
                    side.isSource(),
                    hashesByKey.getOrDefault(entry.getLongKey(), ABSENT)));
    matchNanos = keysByHash.size() < previousCount ? System.nanoTime() : matchNanos;
  }

  /** Returns whether the key has matched. */
  private boolean recordHash(Key key, boolean isSource, long hash) {
    (isSource ? key.sourceHashes : key.copyHashes).add(hash);
    if (!isSource) {
      key.kind =
          hash == ABSENT
              ? GapKind.ABSENT
              : key.sourceHashes.contains(ABSENT) ? GapKind.UNEXPECTED : GapKind.CORRUPT;
    }
    // Equal rows have no identity, so their number must be the same before and after the copy's
    // read.
    boolean hasMatched =
        hasKey()
            ? (isSource ? key.copyHashes : key.sourceHashes).contains(hash)
            : isSource && key.copyHashes.longStream().anyMatch(key.sourceHashes::contains);
    boolean wasNeverHeld = key.wasAbsent && key.copyHashes.equals(LongSet.of(ABSENT));
    needsFullAudit |= hasMatched && (wasNeverHeld || (!hasKey() && key.sourceHashes.size() > 1));
    return hasMatched;
  }

  /** A table without a key has no index to look a row up in. */
  private Long2LongMap readHashes(Side side) throws IOException {
    boolean hasKey = hasKey();
    RowHashReader.Request request =
        new RowHashReader.Request(
            tableRequest.shard(),
            tableRequest.layout(),
            hasKey ? getKeys().stream().map(key -> key.handle).toList() : null,
            false,
            tableRequest.stepByteCount());
    return side.readHashes(side.reader().beginScan(request), keysByHash.keySet(), !hasKey);
  }
}
