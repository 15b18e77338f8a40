package dev.catchup.core.inference;

import dev.catchup.core.digest.Fingerprints;
import dev.catchup.core.digest.StoredRecord;
import dev.catchup.core.source.SourceShard;
import dev.catchup.core.source.SourceVersion;
import dev.catchup.spi.KeyId;
import dev.catchup.spi.Positions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Infers from its observed writes how far the applier of a copy without a watermark has come. Not
 * thread-safe.
 *
 * <p>One write proves little: it may be a duplicate, a repair, or the current row that an applier
 * read for a much older entry. So the watermark is the highest of these positions:
 *
 * <ol>
 *   <li>the newest version that the copy wrote, but at most the verified position of the keys
 *       outside findings;
 *   <li>the end of the earliest range of the log that the recent writes fit ({@link WriteAligner});
 *   <li>where successive batches of writes follow the order of the log ({@link WriteOrderTracker}).
 * </ol>
 *
 * <p>Only the last two pass an entry that the copy lacks, and {@link RetractionRule} undoes them.
 * {@code journal/watermark-inference.md} has the rules that failed.
 */
public final class WatermarkInference {
  /** For this many rounds, a slow worker may still write an entry that the applier has passed. */
  private static final int REORDERING_ROUND_COUNT = 4;

  private static final int IDLE_ROUND_COUNT = 3;

  private record Write(KeyId key, long storedPosition, long fingerprint, boolean mayBeRepair) {}

  private final SourceShard source;
  private final int projection;
  private final WriteAligner aligner;
  private final WriteOrderTracker orderTracker = new WriteOrderTracker();
  private final RetractionRule retraction = new RetractionRule();
  private List<Write> roundWrites = new ArrayList<>();
  private final StoredVersionSearch storedVersions;
  private List<Write> storedWrites = List.of();
  private long lastVerifiedPosition = Positions.NONE;
  private long remainingPosition = Positions.NONE;
  private final Deque<Long> recentApplierPositions = new ArrayDeque<>();
  private int idleRoundCount;
  private long writeCount;
  private long newestWrittenPosition = Positions.NONE;

  /**
   * A lower bound of the applier's position. The watermark is none: an applier that reads current
   * rows makes hot keys correct long before it reaches their entries.
   */
  private long applierPosition = Positions.NONE;

  /** Creates the inference of one audit session. */
  public WatermarkInference(SourceShard source, int projection) {
    this.source = source;
    this.projection = projection;
    aligner = new WriteAligner(source, projection);
    storedVersions = new StoredVersionSearch(source.getHistory());
  }

  /**
   * Notes a key that the copy's change feed reported in this round. The records of a scan or of
   * narrowing are no writes.
   *
   * @param storedPosition the position that the record states, or {@link Positions#NONE}
   * @param fingerprint what the copy now holds, which may be {@code Fingerprints.ABSENT}
   */
  public void observeWrite(KeyId key, long storedPosition, long fingerprint) {
    roundWrites.add(new Write(key, storedPosition, fingerprint, false));
  }

  /** Like {@link #observeWrite}, for a write over damage: it does not locate the applier. */
  public void observeRepair(KeyId key, long storedPosition, long fingerprint) {
    roundWrites.add(new Write(key, storedPosition, fingerprint, true));
  }

  /** States that the last round found each key outside the findings correct through a position. */
  public void observeRemainingKeys(long verifiedPosition) {
    remainingPosition = verifiedPosition;
  }

  /**
   * Counts some of the new versions that the copy holds as writes, if it is idle and the session
   * has seen too few writes to locate the applier. Nobody observed what it wrote during an outage
   * or before a rescan.
   */
  public void observeStoredVersions(long watermark, Function<KeyId, StoredRecord> recordFinder) {
    if (idleRoundCount < IDLE_ROUND_COUNT
        || writeCount >= RangeSearch.MIN_SCORE
        || watermark < source.getHistoryFloor()) {
      return;
    }
    storedWrites =
        storedVersions
            .selectKeys(watermark, lastVerifiedPosition)
            .map(recordFinder)
            .filter(record -> record.fingerprint() != Fingerprints.ABSENT)
            .map(record -> new Write(record.key(), record.position(), record.fingerprint(), false))
            .filter(write -> findWrittenVersion(write, watermark) != null)
            .toList();
  }

  /**
   * Ends a round, and returns the watermark, which falls only by {@link RetractionRule}. While it
   * is below the history floor, the copy is not known to be past the start of the history.
   *
   * @param previousWatermark the last result in this history, of any session, or {@link
   *     Positions#BEFORE_FIRST}
   * @param verifiedPosition that of this session's last round, or {@link Positions#NONE}
   * @param lookup null unless the log may be compacted
   */
  public long inferWatermark(
      long previousWatermark, long verifiedPosition, @Nullable RemovalLookup lookup) {
    long floor = source.getHistoryFloor();
    long watermark = previousWatermark;
    long matchedPosition = Math.max(verifiedPosition, remainingPosition);
    remainingPosition = Positions.NONE;
    if (watermark < floor && matchedPosition >= floor) {
      watermark = floor;
      applierPosition = floor;
      recentApplierPositions.clear();
    } else if (applierPosition == Positions.NONE) {
      applierPosition = watermark;
    }
    if (retraction.isRefuted(applierPosition, verifiedPosition) && verifiedPosition >= floor) {
      watermark = verifiedPosition;
      applierPosition = verifiedPosition;
      recentApplierPositions.clear();
    }
    writeCount += roundWrites.size();
    idleRoundCount = roundWrites.isEmpty() ? Math.min(idleRoundCount + 1, IDLE_ROUND_COUNT) : 0;
    if (roundWrites.isEmpty()) {
      recentApplierPositions.clear(); // An idle applier has no slow worker left.
    }
    recentApplierPositions.addLast(applierPosition);
    if (recentApplierPositions.size() > REORDERING_ROUND_COUNT + 1) {
      recentApplierPositions.removeFirst();
    }
    lastVerifiedPosition = verifiedPosition;
    roundWrites.addAll(0, storedWrites);
    storedWrites = List.of();
    for (Write write : roundWrites) {
      accountForWrite(write, findWrittenVersion(write, watermark));
    }
    roundWrites = new ArrayList<>();
    applierPosition =
        Math.max(
            aligner.advancePosition(applierPosition, lookup), orderTracker.findPassedPosition());
    return Math.max(
        Math.max(watermark, applierPosition), Math.min(newestWrittenPosition, matchedPosition));
  }

  private void accountForWrite(Write write, @Nullable SourceVersion version) {
    KeyId key = write.key();
    if (version == null) {
      aligner.addWrite(key, null);
      retraction.recordLateWrite();
      return;
    }
    newestWrittenPosition = Math.max(newestWrittenPosition, version.position());
    long passedPosition = source.findVersionAsOf(version, projection, applierPosition).position();
    boolean wasJustPassed =
        passedPosition <= applierPosition && passedPosition > recentApplierPositions.getFirst();
    if (wasJustPassed || write.mayBeRepair()) {
      aligner.addAmbiguousWrite(key);
    } else {
      aligner.addWrite(key, version);
      // Of a key with several pending entries, any one may have caused the write.
      long replacedPosition = source.getHistory().getPreviousPosition(version.entryIndex());
      if (replacedPosition <= Math.max(applierPosition, source.getHistoryFloor())) {
        orderTracker.addPosition(version.position());
      }
    }
  }

  /**
   * Returns the earliest version above {@code watermark} that {@code write} can have stored, or
   * null if there is none or the write may repeat the version as of {@code watermark}.
   */
  private @Nullable SourceVersion findWrittenVersion(Write write, long watermark) {
    SourceVersion version = source.getLatestVersion(write.key(), projection);
    boolean hasPosition = write.storedPosition() >= 0;
    if (hasPosition) {
      version = source.findVersionAsOf(version, projection, write.storedPosition());
    }
    SourceVersion match = null;
    while (version.position() > watermark && source.hasPreviousVersion(version)) {
      if (version.fingerprint() == write.fingerprint()) {
        match = version;
      }
      if (hasPosition) {
        return match;
      }
      version = source.getReplacedVersion(version.entryIndex(), projection);
    }
    return version.isWritten() && version.fingerprint() == write.fingerprint() ? null : match;
  }
}
