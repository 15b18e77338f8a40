package dev.catchup.simulation.store;

import dev.catchup.simulation.engine.Node;
import dev.catchup.simulation.engine.Parameters;
import dev.catchup.simulation.engine.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The source store and the workload that writes to it. */
public final class SourceStore extends Node {
  private final Parameters parameters;
  private final List<SourceLog> logs = new ArrayList<>();
  private final List<Consumer<LogEntry>> listeners = new ArrayList<>();
  private int writeIntervalMillis;

  public SourceStore(Scheduler scheduler, RandomGenerator random, Parameters parameters) {
    super("source", scheduler, random);
    this.parameters = parameters;
    writeIntervalMillis = parameters.writeIntervalMillis();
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
    logs.add(new SourceLog(String.valueOf(logs.size()), parameters));
  }

  public void setWriteInterval(int millis) {
    writeIntervalMillis = millis;
  }

  /** Commits a write or a delete. Some positions stay unused, as transaction markers do. */
  public void commitEntry(int key) {
    long position = getLog().getHead() + (random.nextInt(8) == 0 ? 2 : 1);
    int operation = random.nextInt(12);
    Row row =
        operation < 2 ? Row.ABSENT : new Row(position, random.nextInt(parameters.valueCount()), 1);
    LogEntry entry =
        new LogEntry(position, key, row, operation == 0, scheduler.getMillis(), readWallMillis());
    scheduler.trace(() -> "commit " + entry);
    getLog().appendEntry(entry);
    listeners.forEach(listener -> listener.accept(entry));
  }

  void addListener(Consumer<LogEntry> listener) {
    listeners.add(listener);
  }

  @Override
  protected void initializeProcess() {
    scheduleWrite();
  }

  /** Low keys are hot; the upper half is written only when the store is loaded. */
  private void scheduleWrite() {
    schedule(
        random.nextInt(1, 2 * writeIntervalMillis),
        () -> {
          commitEntry((int) (Math.pow(random.nextDouble(), 3) * parameters.keyCount() / 2));
          scheduleWrite();
        });
  }
}
