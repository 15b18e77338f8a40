package dev.catchup.core.inference;

import dev.catchup.core.inference.SourceLog.Entry;
import dev.catchup.spi.Positions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** An applier and its copy, with an oracle that knows which entries the applier has processed. */
final class Pipeline {
  /** What happens besides the application of each entry once and in order. */
  enum Disturbance {
    NONE,
    /** 5% of the entries are delivered again within 5 s. */
    DUPLICATES,
    /** Each of 8 workers trails by its own 0 to 3 s. */
    REORDERING,
    /** The applier goes back by 30 s once, and replays at twice the rate. */
    REPLAY,
    /** The applier writes a batch every 5 s. */
    COALESCING,
    /** The current rows of a third of the keys are copied once. */
    BULK_REPAIR,
    /** Every 40 s, the writes of 8 s are not observed and a new session starts. */
    RESTARTS,
    /** The applier never receives an entry that was overwritten over 5 s earlier. */
    COMPACTION
  }

  private static final int WORKER_COUNT = 8;
  private static final int DISTURBANCE_SECOND = 150;

  /** Bounds the entries per second, so a large transaction takes over a minute. */
  int maxRate = 100;

  Predicate<Entry> isDropped = _ -> false;
  private final SourceLog log;
  private final boolean readsCurrentRow;
  private final Disturbance disturbance;
  private final Random random;
  private final Map<Integer, Integer> heldValues = new HashMap<>();
  private final Map<Integer, List<Entry>> scheduledEntries = new HashMap<>();
  private final Set<Integer> differingKeys = new HashSet<>();
  private final int[] workerDelays;
  private Map<Integer, Integer> writes = new LinkedHashMap<>();
  private int nextIndex;
  private int comparedIndex;
  private long highestProcessedPosition = Positions.BEFORE_FIRST;

  Pipeline(SourceLog log, boolean readsCurrentRow, Disturbance disturbance, Random random) {
    this.log = log;
    this.readsCurrentRow = readsCurrentRow;
    this.disturbance = disturbance;
    this.random = random;
    workerDelays =
        random.ints(WORKER_COUNT, 0, disturbance == Disturbance.REORDERING ? 4 : 1).toArray();
  }

  long getHighestProcessedPosition() {
    return highestProcessedPosition;
  }

  /** Runs one second, and returns the last value that it wrote to each key. */
  Map<Integer, Integer> applyEntries(int lagSeconds) {
    writes = new LinkedHashMap<>();
    if (log.second == DISTURBANCE_SECOND) {
      startDisturbance();
    }
    boolean isCoalescing = disturbance == Disturbance.COALESCING;
    for (int count = 0; count < maxRate && nextIndex < log.entries.size(); count++) {
      Entry entry = log.entries.get(nextIndex);
      if (entry.second() > log.second - lagSeconds) {
        break;
      }
      nextIndex++;
      scheduleEntry(
          entry, isCoalescing ? 4 - log.second % 5 : workerDelays[entry.key() % WORKER_COUNT]);
      if (disturbance == Disturbance.DUPLICATES && random.nextInt(20) == 0) {
        scheduleEntry(entry, 1 + random.nextInt(5));
      }
    }
    for (Entry entry : scheduledEntries.getOrDefault(log.second, List.of())) {
      highestProcessedPosition = Math.max(highestProcessedPosition, entry.position());
      if (!isRemoved(entry) && !isDropped.test(entry)) {
        writeValue(entry.key(), readsCurrentRow ? log.getLatestValue(entry.key()) : entry.value());
      }
    }
    return writes;
  }

  /** Returns the highest position through which every key is correct. */
  long findVerifiedPosition() {
    for (; comparedIndex < log.entries.size(); comparedIndex++) {
      differingKeys.add(log.entries.get(comparedIndex).key());
    }
    differingKeys.removeIf(key -> getHeldValue(key) == log.getLatestValue(key));
    return differingKeys.stream().mapToLong(this::findValidUntil).min().orElse(log.getHead());
  }

  /**
   * Returns the keys that are incorrect through {@code watermark} only because of entries that the
   * applier has not reached, or of a transaction that it has not finished.
   */
  Set<Integer> findFalselyLateKeys(long watermark) {
    long reachedPosition = highestProcessedPosition;
    if (nextIndex < log.entries.size()
        && log.entries.get(nextIndex).position() == reachedPosition) {
      reachedPosition--;
    }
    Set<Integer> keys = new HashSet<>();
    for (int key : watermark > reachedPosition ? differingKeys : Set.<Integer>of()) {
      long validUntil = findValidUntil(key);
      if (validUntil >= reachedPosition && validUntil < watermark) {
        keys.add(key);
      }
    }
    return keys;
  }

  /** Every log has a compacting policy, but the cleaner runs only as that disturbance. */
  BooleanSupplier requestLookup(long position) {
    boolean isRemoved =
        log.entries.stream().anyMatch(entry -> entry.position() == position && isRemoved(entry));
    return () -> isRemoved;
  }

  private boolean isRemoved(Entry entry) {
    return disturbance == Disturbance.COMPACTION && log.wasOverwrittenBefore(entry, log.second - 5);
  }

  private void startDisturbance() {
    if (disturbance == Disturbance.REPLAY && nextIndex > 0) {
      int firstSecond = log.entries.get(nextIndex - 1).second() - 30;
      while (nextIndex > 0 && log.entries.get(nextIndex - 1).second() > firstSecond) {
        nextIndex--;
      }
    } else if (disturbance == Disturbance.BULK_REPAIR) {
      log.entries.stream()
          .map(Entry::key)
          .distinct()
          .filter(_ -> random.nextInt(3) == 0)
          .forEach(key -> writeValue(key, log.getLatestValue(key)));
    }
  }

  private void scheduleEntry(Entry entry, int delaySeconds) {
    scheduledEntries.computeIfAbsent(log.second + delaySeconds, _ -> new ArrayList<>()).add(entry);
  }

  private void writeValue(int key, int value) {
    heldValues.put(key, value);
    writes.put(key, value);
    differingKeys.add(key);
  }

  private long findValidUntil(int key) {
    return log.findValidUntil(key, getHeldValue(key));
  }

  private int getHeldValue(int key) {
    return heldValues.getOrDefault(key, SourceLog.DELETED);
  }
}
