package dev.catchup.testbed.copyhost.apply;

import dev.catchup.testbed.common.copyhost.ApplierSettings;
import dev.catchup.testbed.common.copyhost.CopyHostSettings;
import dev.catchup.testbed.common.copyhost.ShardProgress;
import dev.catchup.testbed.common.copyhost.View;
import dev.catchup.testbed.copyhost.source.LogEntry;
import dev.catchup.testbed.copyhost.store.Cursor;
import dev.catchup.testbed.copyhost.store.RecordWrite;
import dev.catchup.testbed.copyhost.store.ViewStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Applies the source log to one view's store. Each cycle hands the due entries of all view-shards
 * to workers by key hash and waits for them. A separate thread publishes the watermarks, so it may
 * observe workers in mid-cycle.
 */
public final class ViewApplier implements Closeable {
  private static final Duration CYCLE_INTERVAL = Duration.ofMillis(50);
  private static final int RECORDS_PER_WRITE = 500;

  private final View view;
  private final ApplierSettings settings;
  private final Path stateDirectory;
  private final ViewStore store;
  private final DamageRegistry damage;
  private final EntrySkipper skipper;
  private final Map<Integer, ViewShard> shards = new ConcurrentHashMap<>();
  private final ExecutorService workers;
  private final List<BackgroundLoop> loops;

  /** Held during a cycle, and by faults, so that they never race with the workers. */
  private final Lock applyLock = new ReentrantLock(true);

  /** An action that needs the workers to be idle. */
  public interface ExclusiveAction {
    void run() throws IOException;
  }

  private record Task(ViewShard shard, LogEntry entry) {}

  /** Takes ownership of {@code store} and {@code damage}. */
  public ViewApplier(
      CopyHostSettings.ViewSettings viewSettings,
      Path stateDirectory,
      ViewStore store,
      DamageRegistry damage,
      KeyMatcher keyMatcher)
      throws IOException {
    view = viewSettings.view();
    settings = viewSettings.applier();
    this.stateDirectory = stateDirectory;
    this.store = store;
    this.damage = damage;
    skipper = new EntrySkipper(view, store, damage, keyMatcher);
    Map<Integer, Cursor> cursors = store.readCursors();
    viewSettings.shards().forEach(shard -> addShard(shard, cursors.get(shard)));
    workers =
        Executors.newFixedThreadPool(
            settings.workers(), Thread.ofPlatform().name("apply-" + view.getName(), 0).factory());
    loops =
        List.of(
            new BackgroundLoop("dispatch-" + view.getName(), this::runDispatchStep),
            new BackgroundLoop("publish-" + view.getName(), this::runPublishStep));
  }

  public void start() throws IOException {
    publishWatermarks();
    loops.forEach(BackgroundLoop::start);
  }

  public View getView() {
    return view;
  }

  public ViewStore getStore() {
    return store;
  }

  public DamageRegistry getDamage() {
    return damage;
  }

  public Collection<ViewShard> listShards() {
    return shards.values();
  }

  public ViewShard getShard(int shard) {
    ViewShard viewShard = shards.get(shard);
    if (viewShard == null) {
      throw new IllegalArgumentException(
          "This host does not own the view-shard: view=" + view.getName() + ", shard=" + shard);
    }
    return viewShard;
  }

  public void addShard(int shard, @Nullable Cursor storedCursor) {
    Path faultsFile = stateDirectory.resolve("faults-v1-" + shard + ".json");
    shards.put(shard, new ViewShard(shard, settings, faultsFile, storedCursor));
  }

  public void removeShard(int shard) {
    shards.remove(shard);
  }

  public List<ShardProgress> getProgress() {
    return shards.values().stream()
        .map(shard -> shard.getProgress(view, damage.listDamaged(shard.getId()).size()))
        .toList();
  }

  public void runExclusive(ExclusiveAction action) throws IOException {
    applyLock.lock();
    try {
      action.run();
    } finally {
      applyLock.unlock();
    }
  }

  /** Commits all earlier writes with the cursors that changed, frozen before the commit. */
  public synchronized void publishWatermarks() throws IOException {
    Map<ViewShard, Cursor> changed = new HashMap<>();
    Map<Integer, Cursor> cursors = new HashMap<>();
    for (ViewShard shard : shards.values()) {
      Cursor cursor = shard.computeCursor();
      if (!cursor.equals(shard.getStoredCursor())) {
        changed.put(shard, cursor);
        cursors.put(shard.getId(), cursor);
      }
    }
    store.commitCursors(cursors);
    changed.forEach(ViewShard::setStoredCursor);
  }

  /** Stops for good, and commits what has been applied. */
  public void stopApplying() throws IOException {
    loops.forEach(BackgroundLoop::close);
    publishWatermarks();
  }

  @Override
  public void close() throws IOException {
    loops.forEach(BackgroundLoop::close);
    workers.close();
    IOUtils.close(store, damage);
  }

  private Duration runPublishStep() throws IOException {
    publishWatermarks();
    return settings.watermarkInterval();
  }

  private Duration runDispatchStep() throws IOException {
    runExclusive(this::runCycle);
    return CYCLE_INTERVAL;
  }

  private void runCycle() throws IOException {
    Map<Integer, List<Task>> tasksByWorker = new HashMap<>();
    for (ViewShard shard : shards.values()) {
      for (LogEntry entry : selectEntries(shard)) {
        tasksByWorker
            .computeIfAbsent(shard.getWorkerIndex(entry.key()), _ -> new ArrayList<>())
            .add(new Task(shard, entry));
      }
    }
    tasksByWorker.values().stream()
        .map(tasks -> CompletableFuture.runAsync(() -> applyTasks(tasks), workers))
        .toList()
        .forEach(CompletableFuture::join);
    shards.values().forEach(ViewShard::finishCycle);
  }

  private Collection<LogEntry> selectEntries(ViewShard shard) throws IOException {
    List<LogEntry> entries = shard.takeDueEntries();
    entries =
        shard.applyStalls(entries.isEmpty() ? entries : skipper.filterEntries(shard, entries));
    if (!settings.coalesce() || entries.size() < 2) {
      return entries;
    }
    LinkedHashMap<String, LogEntry> latestByKey = new LinkedHashMap<>();
    entries.forEach(entry -> latestByKey.putLast(entry.key(), entry));
    return latestByKey.values();
  }

  private void applyTasks(List<Task> tasks) {
    for (int start = 0; start < tasks.size(); start += RECORDS_PER_WRITE) {
      List<Task> batch = tasks.subList(start, Math.min(tasks.size(), start + RECORDS_PER_WRITE));
      try {
        store.writeRecords(
            batch.stream()
                .map(task -> RecordWrite.createApply(view, task.shard().getId(), task.entry()))
                .toList());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      batch.forEach(task -> task.shard().recordApplied(task.entry().position()));
    }
  }
}
