package dev.catchup.simulation.engine;

import com.google.common.base.MoreObjects;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** The workload and the settings of one run. They must not change once it has started. */
public final class Parameters {
  /** How the source keeps its entries. */
  public enum SourceKind {
    LOG,
    /** A log whose policy allows compaction, but whose cleaner never runs. */
    UNCLEANED_LOG,
    COMPACTED_LOG,
    /** Starts with a snapshot, and keeps entries only while a reader is connected. */
    TABLE,
    /** Like {@link #TABLE}, but keeps the entries that a reader has not acknowledged. */
    TABLE_WITH_DURABLE_SLOTS;

    public boolean isTable() {
      return this == TABLE || this == TABLE_WITH_DURABLE_SLOTS;
    }

    public boolean allowsCompaction() {
      return this == UNCLEANED_LOG || this == COMPACTED_LOG;
    }
  }

  /** What the copy claims to have applied. */
  public enum WatermarkKind {
    CONTIGUOUS,
    MAX_APPLIED,
    /** It stores no watermark, and its view declares {@code watermark: inferred}. */
    INFERRED,
    NONE;

    public boolean isStored() {
      return this == CONTIGUOUS || this == MAX_APPLIED;
    }
  }

  public static final Duration GAP_TIMEOUT = Duration.ofSeconds(45);
  public static final Duration MAX_LAG = Duration.ofSeconds(5);
  public static final Duration MAX_VERDICT_AGE = Duration.ofSeconds(10);
  public static final Duration COMPACTION_AGE = Duration.ofSeconds(10);
  public static final Duration HISTORY_RETENTION = Duration.ofSeconds(20);
  public static final long ROUND_INTERVAL_MILLIS = 1_000;

  /** The entries that a history at its size limit still holds. */
  public static final int SHORT_HISTORY_ENTRY_COUNT = 16;

  /** The rows of a gap table with {@link #hasLowGapLimit}. */
  public static final int LOW_GAP_LIMIT = 6;

  public SourceKind sourceKind = SourceKind.LOG;
  public int keyCount = 32;

  /** The number of distinct values; a small one makes versions repeat. */
  public int valueCount = 1_000_000;

  /** The mean time between random writes; 0 for none. */
  public int writeIntervalMillis;

  /** The rows of one record. An applier writes them one at a time. */
  public int rowCount = 1;

  public WatermarkKind watermarkKind = WatermarkKind.MAX_APPLIED;
  public int watermarkIntervalMillis;
  public boolean hasPositions = true;
  public int workerCount = 1;
  public int maxApplyMillis = 20;
  public int applyDelayMillis;

  /** Whether the applier writes a key's latest version in place of each entry. */
  public boolean readsCurrentRow;

  /** Whether source agents have room for only a few dozen entries. */
  public boolean hasShortHistory;

  /** Whether the source is a table without a key. */
  public boolean isKeyless;

  /** Whether a few gaps already exceed the bound on gaps. */
  public boolean hasLowGapLimit;

  public static Parameters drawParameters(RandomGenerator random) {
    Parameters drawn = new Parameters();
    drawn.sourceKind = SourceKind.values()[random.nextInt(SourceKind.values().length)];
    drawn.keyCount = random.nextInt(4, 48);
    drawn.valueCount = random.nextInt(3) == 0 ? 3 : 1_000_000;
    drawn.writeIntervalMillis = 150 << random.nextInt(6);
    drawn.rowCount = random.nextInt(4) == 0 ? 2 : 1;
    drawn.watermarkKind = WatermarkKind.values()[random.nextInt(WatermarkKind.values().length)];
    drawn.watermarkIntervalMillis = random.nextBoolean() ? 0 : 1_000;
    drawn.hasPositions = random.nextBoolean();
    drawn.workerCount = random.nextInt(1, 5);
    drawn.maxApplyMillis = random.nextBoolean() ? 20 : 600;
    drawn.applyDelayMillis = random.nextInt(4) == 0 ? random.nextInt(70_000) : 0;
    drawn.readsCurrentRow = random.nextInt(5) == 0;
    drawn.hasShortHistory = random.nextInt(6) == 0;
    drawn.hasLowGapLimit = random.nextInt(6) == 0;
    return drawn;
  }

  @Override
  public String toString() {
    return MoreObjects.toStringHelper(this)
        .add("sourceKind", sourceKind)
        .add("keyCount", keyCount)
        .add("valueCount", valueCount)
        .add("writeIntervalMillis", writeIntervalMillis)
        .add("rowCount", rowCount)
        .add("watermarkKind", watermarkKind)
        .add("watermarkIntervalMillis", watermarkIntervalMillis)
        .add("hasPositions", hasPositions)
        .add("workerCount", workerCount)
        .add("maxApplyMillis", maxApplyMillis)
        .add("applyDelayMillis", applyDelayMillis)
        .add("readsCurrentRow", readsCurrentRow)
        .add("hasShortHistory", hasShortHistory)
        .add("hasLowGapLimit", hasLowGapLimit)
        .toString();
  }
}
