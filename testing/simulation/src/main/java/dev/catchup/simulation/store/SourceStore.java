package dev.catchup.simulation.store;

import dev.catchup.core.report.SourceTable;
import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Scheduler;
import dev.catchup.simulation.store.LogEntry.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The source store and the workload that writes to it. */
public final class SourceStore extends Node {
  private static final long CLEANER_INTERVAL_MILLIS = 15_000;

  private final Parameters parameters;
  private final List<SourceLog> logs = new ArrayList<>();
  private final List<Consumer<List<LogEntry>>> listeners = new ArrayList<>();
  private int writeIntervalMillis;
  private int rewriteCount;

  public SourceStore(Scheduler scheduler, RandomGenerator random, Parameters parameters) {
    super("source", scheduler, random);
    this.parameters = parameters;
    writeIntervalMillis = parameters.writeIntervalMillis;
    beginHistory();
  }

  public SourceLog getLog() {
    return logs.getLast();
  }

  /** Returns the histories, the oldest first. */
  public List<SourceLog> listLogs() {
    return logs;
  }

  public SourceLog getLog(String historyId) {
    return logs.get(Integer.parseInt(historyId));
  }

  public void beginHistory() {
    logs.add(new SourceLog(String.valueOf(logs.size()), parameters.keyCount));
  }

  /** Makes every reader of a table take a new snapshot. */
  public void rewriteTable() {
    rewriteCount++;
  }

  public int getRewriteCount() {
    return rewriteCount;
  }

  public void setWriteInterval(int millis) {
    writeIntervalMillis = millis;
  }

  /** Commits a new random value for {@code key}, and returns its position. */
  public long commitWrite(int key) {
    return commitEntry(key, Operation.WRITE, random.nextInt(parameters.valueCount));
  }

  /** Commits one entry, and returns its position. */
  public long commitEntry(int key, Operation operation, int value) {
    long position = getLog().getHead() + 1;
    commitEntries(List.of(createEntry(position, key, operation, value)));
    return position;
  }

  /** Commits a random operation on each key. Some positions stay unused, as markers do. */
  public void commitTransaction(int... keys) {
    long position = getLog().getHead() + (random.nextInt(8) == 0 ? 2 : 1);
    commitEntries(
        IntStream.of(keys)
            .distinct()
            .mapToObj(
                key ->
                    createEntry(
                        position, key, drawOperation(), random.nextInt(parameters.valueCount)))
            .toList());
  }

  /** Removes a key, adds one with {@code value}, or does both as one update of a row. */
  long commitRowChange(@Nullable Integer removedKey, @Nullable Integer addedKey, int value) {
    long position = getLog().getHead() + 1;
    List<LogEntry> entries = new ArrayList<>();
    if (removedKey != null) {
      entries.add(createEntry(position, removedKey, Operation.DELETE, 0));
    }
    if (addedKey != null) {
      entries.add(createEntry(position, addedKey, Operation.WRITE, value));
    }
    if (entries.size() > 1) {
      getLog().markKeyUpdate(position);
    }
    commitEntries(entries);
    return position;
  }

  void addListener(Consumer<List<LogEntry>> listener) {
    listeners.add(listener);
  }

  @Override
  protected void initializeProcess() {
    if (writeIntervalMillis > 0) {
      scheduleWrite();
    }
    if (parameters.sourceKind == Parameters.SourceKind.COMPACTED_LOG) {
      scheduleRepeatedly(CLEANER_INTERVAL_MILLIS, this::compactLog);
    }
  }

  private void compactLog() {
    SourceLog log = getLog();
    log.compactThrough(
        log.findHeadAt(scheduler.getMillis() - Parameters.COMPACTION_AGE.toMillis()));
    scheduler.trace(() -> "compact through=" + log.getCompactedThrough());
  }

  private Operation drawOperation() {
    return switch (random.nextInt(12)) {
      case 0 -> Operation.DELETE;
      case 1 -> Operation.FILTERED_WRITE;
      default -> Operation.WRITE;
    };
  }

  private LogEntry createEntry(long position, int key, Operation operation, int value) {
    boolean isAbsent = operation == Operation.DELETE || operation == Operation.FILTERED_WRITE;
    Row row = isAbsent ? Row.ABSENT : Row.createVersion(position, value, parameters.rowCount);
    return new LogEntry(position, key, row, operation, scheduler.getMillis(), readWallMillis());
  }

  private void commitEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      scheduler.trace(() -> "commit " + entry);
      getLog().appendEntry(entry);
    }
    listeners.forEach(listener -> listener.accept(entries));
  }

  private void scheduleWrite() {
    schedule(
        random.nextInt(1, 2 * writeIntervalMillis),
        () -> {
          int keyCount = parameters.sourceKind.isTable() && random.nextInt(4) == 0 ? 3 : 1;
          commitTransaction(IntStream.generate(this::drawKey).limit(keyCount).toArray());
          scheduleWrite();
        });
  }

  /** Low keys are hot; the upper half is written only when the store is loaded. */
  private int drawKey() {
    return (int) (Math.pow(random.nextDouble(), 3) * parameters.keyCount / 2);
  }

  /** A table states its key columns, which never change. A log and a keyless table state none. */
  public SourceTable describeTable() {
    return parameters.sourceKind.isTable() && !parameters.isKeyless
        ? new SourceTable("", 1)
        : SourceTable.UNKNOWN;
  }
}
