package dev.catchup.simulation.check;

import dev.catchup.core.report.GapStatus;
import dev.catchup.core.verdict.Verdict;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.node.Cluster;
import dev.catchup.simulation.store.Keys;
import dev.catchup.simulation.store.Row;
import dev.catchup.simulation.store.SourceLog;
import dev.catchup.spi.Positions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose new content may be damage or a recent version, because the size limit has cut the
 * history to less than {@code gap_timeout}. Its time passes only while the copy is audited.
 */
final class HiddenProgress {
  /** With the rounds that it takes to see a change, and to report its timeout. */
  private static final long DOUBT_MILLIS = Parameters.GAP_TIMEOUT.toMillis() + 5_000;

  /** Within this time, a complete log must have refuted the content. */
  private static final long SEARCH_MILLIS = 10_000;

  private final Cluster cluster;
  private final Row[] rows;
  private final long[] doubtEndMillis;
  private final NavigableMap<Long, Long> watermarksByMillis = new TreeMap<>();
  private long clockMillis;

  HiddenProgress(Cluster cluster) {
    this.cluster = cluster;
    rows = new Row[cluster.parameters.keyCount];
    Arrays.fill(rows, Row.ABSENT);
    doubtEndMillis = new long[rows.length];
  }

  /** Returns those of the keys that {@code verdict} calls undecidable, without being healthy. */
  BitSet advanceClock(long millis, long watermark, @Nullable Verdict verdict) {
    BitSet keys = new BitSet();
    if (!cluster.parameters.hasShortHistory) {
      return keys;
    }
    clockMillis += millis;
    watermarksByMillis.merge(clockMillis, watermark, Math::min);
    for (int key = 0; key < rows.length; key++) {
      Row row = cluster.getStore().getRow(key);
      if (!row.hasContentOf(rows[key])) {
        rows[key] = row;
        doubtEndMillis[key] = Math.max(doubtEndMillis[key], clockMillis + measureDoubtMillis(key));
      }
      keys.set(key, clockMillis < doubtEndMillis[key] && isUndecidableIn(verdict, key));
    }
    return keys;
  }

  private long measureDoubtMillis(int key) {
    SourceLog log = cluster.source.getLog();
    long floor = log.findPositionBeforeLast(Parameters.SHORT_HISTORY_ENTRY_COUNT);
    long validUntil = cluster.getStore().getOracle().getValidUntil(key);
    boolean isCut =
        watermarksByMillis.tailMap(clockMillis - DOUBT_MILLIS).values().stream()
            .anyMatch(watermark -> watermark < floor);
    if (!isCut || validUntil >= floor) {
      return 0;
    }
    boolean canLogRefute =
        cluster.parameters.sourceKind == Parameters.SourceKind.LOG
            && log.getTrimmedThrough() < 0
            && validUntil == Positions.NONE
            && !log.hasUndecodableEntryFrom(key, 0);
    return canLogRefute ? SEARCH_MILLIS : DOUBT_MILLIS;
  }

  private static boolean isUndecidableIn(@Nullable Verdict verdict, int key) {
    return verdict != null
        && !VerdictChecker.isHealthy(verdict)
        && verdict.listGroups(GapStatus.UNDECIDABLE).stream()
            .anyMatch(
                group -> group.recordCount() > 1 || group.firstKey().id().equals(Keys.getId(key)));
  }
}
