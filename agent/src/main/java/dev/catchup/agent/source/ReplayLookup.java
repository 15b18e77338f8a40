package dev.catchup.agent.source;

import dev.catchup.agent.support.PeriodicThread;
import dev.catchup.core.audit.AuditSession;
import dev.catchup.core.audit.ReplaySearch;
import dev.catchup.core.digest.Fingerprints;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.RetainedLogLookup;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the source's retained log for each {@link ReplaySearch} of an agent, one page in each turn.
 * It has its own thread, and connections only while a search runs.
 */
final class ReplayLookup implements AutoCloseable {
  private record Task(ShardHandle shard, ReplaySearch search, long projectionId) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayLookup.class);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(500);

  private final Collection<ShardHandle> shards;
  private final Function<ShardId, Source> sourceFinder;
  private final Supplier<ProjectionLayout> layout;
  private final PeriodicThread thread =
      new PeriodicThread("replay-lookup", this::runNextTask, this::closeReaders);
  private final Deque<Task> tasks = new ArrayDeque<>();
  private final IdentityHashMap<RetainedLogLookup, RetainedLogLookup.Reader> readers =
      new IdentityHashMap<>();

  ReplayLookup(
      Collection<ShardHandle> shards,
      Function<ShardId, Source> sourceFinder,
      Supplier<ProjectionLayout> layout) {
    this.shards = shards;
    this.sourceFinder = sourceFinder;
    this.layout = layout;
  }

  void start() {
    thread.start();
  }

  @Override
  public void close() {
    thread.close();
  }

  private Duration runNextTask() {
    if (tasks.isEmpty()) {
      ShardHandle.callAll(
              shards.stream().filter(shard -> shard.getSummary().hasPendingLookups()).toList(),
              ReplayLookup::listTasks)
          .forEach(tasks::addAll);
    }
    Task task = tasks.poll();
    if (task == null) {
      closeReaders();
      return IDLE_INTERVAL;
    }
    return thread.runBoundedWait(() -> tryReadPage(task)) ? Duration.ZERO : IDLE_INTERVAL;
  }

  private boolean tryReadPage(Task task) {
    try {
      return readPage(task);
    } catch (IOException e) {
      // The next turn asks again, until the search times out.
      LOGGER.debug("Cannot read the retained log of shard {}", task.shard().getId(), e);
      closeReaders();
      return false;
    }
  }

  private static List<Task> listTasks(ShardState shard) {
    return shard
        .getRounds()
        .streamSessions()
        .filter(session -> session.getLogChecks().getReplaySearch().needsRead())
        .map(session -> createTask(shard, session))
        .toList();
  }

  private static Task createTask(ShardState shard, AuditSession session) {
    return new Task(
        shard.getHandle(),
        session.getLogChecks().getReplaySearch(),
        shard.getRecords().getProjectionIds().get(session.getPolicy().projection()));
  }

  /** Returns false if the configuration has changed, so that the task cannot run. */
  private boolean readPage(Task task) throws IOException {
    ShardId shard = task.shard().getId();
    ProjectionLayout present = layout.get();
    int projection = present.projectionIds().indexOf(task.projectionId());
    if (projection < 0
        || task.shard().call(ShardState::isClosed)
        || !(sourceFinder.apply(shard) instanceof RetainedLogLookup lookup)) {
      return false;
    }
    Optional<ReplaySearch.Read> planned = task.shard().call(_ -> task.search().planRead());
    if (planned.isEmpty()) {
      return true;
    }
    ReplaySearch.Read read = planned.get();
    RetainedLogLookup.Page page =
        readers
            .computeIfAbsent(lookup, RetainedLogLookup::openLogReader)
            .readPage(shard, read.fromPosition(), read.toPosition());
    EntryProjector projector =
        new EntryProjector(List.of(present.projections().get(projection)), present.hashSeed());
    List<ReplaySearch.Version> versions = new ArrayList<>();
    for (SourceEntry entry : page.entries()) {
      ProjectedEntry projected =
          projector.projectEntry(entry.position(), entry.key(), entry.document(), 0);
      long[] fingerprints = projected.fingerprints();
      versions.add(
          new ReplaySearch.Version(
              projected.key(), fingerprints == null ? Fingerprints.ABSENT : fingerprints[0]));
    }
    task.shard()
        .run(_ -> task.search().recordRead(read, page.lastPosition(), page.isComplete(), versions));
    return true;
  }

  private void closeReaders() {
    for (RetainedLogLookup.Reader reader : readers.values()) {
      try {
        reader.close();
      } catch (IOException e) {
        LOGGER.debug("Cannot close a reader of the retained log", e);
      }
    }
    readers.clear();
  }
}
