package dev.catchup.agent.source;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.catchup.agent.support.PeriodicThread;
import dev.catchup.core.report.Problem;
import dev.catchup.core.report.Reason;
import dev.catchup.spi.ConfigurationMismatchException;
import dev.catchup.spi.IdleMaintenance;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.source.CompactionProbe;
import dev.catchup.spi.source.LogRetention;
import dev.catchup.spi.source.ResumePoint;
import dev.catchup.spi.source.ShardSelection;
import dev.catchup.spi.source.ShardVerification;
import dev.catchup.spi.source.Source;
import dev.catchup.spi.source.SourceReader;
import dev.catchup.spi.source.Suspendable;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the shards of one server of the source on one thread. The reader sets the pace, and the
 * loops of the shards slow it down.
 */
final class SourceFollower implements AutoCloseable {
  /** {@link Source#openReader} or {@link LogRetention#openDurableReader}. */
  interface ReaderOpener {
    SourceReader openReader(
        String readerName, Set<ShardId> shards, Map<ShardId, ResumePoint> resumePoints)
        throws IOException;
  }

  /**
   * What the followers of one set of shards share.
   *
   * @param retryInterval the time between two attempts while the reader fails or is paused
   */
  record Settings(
      SourceThreads threads,
      Supplier<ProjectionLayout> layout,
      ShardRecovery recovery,
      Supplier<Duration> retryInterval,
      BooleanSupplier isPaused) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(SourceFollower.class);

  /** Bounds the time in which a standby resumes its suspended reader. */
  private static final Duration MAX_WAIT = Duration.ofMillis(100);

  /** A reader whose shards all have problems may return at once. */
  private static final Duration MIN_EMPTY_POLL_INTERVAL = Duration.ofMillis(20);

  private static final Duration DELAY_PER_TRANSFER = Duration.ofMillis(4);

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);

  private final String name;
  private final ReaderOpener opener;
  private final Settings settings;
  private final ShardRecovery recovery;
  private final PeriodicThread thread;
  private volatile Map<ShardId, ShardHandle> assignedShards = Map.of();
  private volatile long deliveryNanos = System.nanoTime();
  private volatile EntryIngester sink;
  private Iterator<ShardHandle> unconvertedShards = Collections.emptyIterator();
  private @Nullable SourceReader reader;
  private @Nullable CompactionLookup compactionLookup;
  private @Nullable Problem lastFailure;

  SourceFollower(String name, ReaderOpener opener, Settings settings) {
    this.name = name;
    this.opener = opener;
    this.settings = settings;
    recovery = settings.recovery();
    sink = createSink(assignedShards, settings.layout().get());
    thread = new PeriodicThread(name, this::readShards, this::closeReader);
  }

  /** The thread restores the new shards, and adds them to its reader before the next poll. */
  void setShards(Map<ShardId, ShardHandle> shards) {
    if (!shards.equals(assignedShards)) {
      assignedShards = Map.copyOf(shards);
      thread.wakeUp();
    }
  }

  void start() {
    thread.start();
  }

  /** Returns whether the reader has delivered within {@code timeout}, or waits for the agent. */
  boolean isActive(Duration timeout) {
    return System.nanoTime() - deliveryNanos < timeout.toNanos() || sink.isBusy();
  }

  @Override
  public void close() {
    thread.close();
  }

  /** Returns the time from the start of this poll to that of the next. */
  private Duration readShards() {
    try {
      adoptShards();
      adoptLayout();
      restoreLostStates();
      if (sink.getShards().isEmpty()) {
        closeReader();
      } else if (settings.isPaused().getAsBoolean()) {
        if (reader instanceof IdleMaintenance maintenance) {
          maintenance.checkIdleResources();
        }
        markUnavailable(
            new Problem(Reason.PAUSED, "every view is paused, so it does not read the source"));
      } else {
        boolean hasEntries = pollReader(reader == null ? openReader() : reader);
        lastFailure = null;
        return hasEntries ? Duration.ZERO : computeEmptyPollInterval();
      }
    } catch (ConfigurationMismatchException e) {
      failShards(new Problem(Reason.CONFIGURATION_MISMATCH, String.valueOf(e.getMessage())), null);
    } catch (IOException e) {
      failShards(new Problem(Reason.SOURCE_UNREACHABLE, String.valueOf(e.getMessage())), null);
    } catch (RuntimeException e) {
      failShards(new Problem(Reason.INTERNAL_ERROR, "reading the source failed: " + e), e);
      closeReader();
    }
    return settings.retryInterval().get();
  }

  /** A poll asks for each transfer again. If no shard is served yet, that must not slow them. */
  private Duration computeEmptyPollInterval() {
    int pendingCount = sink.getPendingTransferCount();
    return pendingCount < sink.getShards().size()
        ? MIN_EMPTY_POLL_INTERVAL
        : Comparators.min(
            MIN_EMPTY_POLL_INTERVAL.plus(DELAY_PER_TRANSFER.multipliedBy(pendingCount)),
            READ_TIMEOUT);
  }

  private void restoreLostStates() {
    Collection<ShardHandle> shards = sink.getShards().values();
    if (shards.stream().anyMatch(ShardHandle::hasLostState)) {
      recovery.releaseShards(sink.getShards().keySet());
      closeReader();
      for (ShardHandle shard : shards) {
        if (shard.hasLostState()) {
          shard.run(_ -> shard.clearLostState());
          recovery.reloadShard(shard.getId());
        }
      }
    }
  }

  private SourceReader openReader() throws IOException {
    Map<ShardId, ShardHandle> shards = sink.getShards();
    replaceSink(shards, sink.getLayout());
    recovery.releaseShards(shards.keySet());
    ShardHandle.runAll(shards.values(), shard -> shard.getVerification().repeatRequest());
    reader = opener.openReader(name, shards.keySet(), collectResumePoints(shards.values()));
    if (reader instanceof CompactionProbe probe) {
      compactionLookup = new CompactionLookup("log-lookup", probe, () -> sink.getShards().values());
      compactionLookup.start();
    }
    return reader;
  }

  private boolean pollReader(SourceReader open) throws IOException {
    Map<ShardId, ShardHandle> shards = sink.getShards();
    if (open instanceof Suspendable suspendable) {
      recovery.updateReader(suspendable, shards.keySet(), sink::confirmDeliveries);
    }
    requestVerifications(open);
    boolean hasEntries = sink.pollReader(open, MAX_WAIT, READ_TIMEOUT);
    Map<ShardId, ResumePoint> syncedPoints = recovery.drainSyncedPoints(shards.keySet());
    if (open instanceof LogRetention.Reader retaining) {
      for (Map.Entry<ShardId, ResumePoint> synced : syncedPoints.entrySet()) {
        retaining.acknowledge(synced.getKey(), synced.getValue());
      }
    }
    return hasEntries;
  }

  private void requestVerifications(SourceReader open) {
    if (open instanceof ShardVerification verification) {
      for (ShardHandle handle : sink.getShards().values()) {
        if (handle.getSummary().needsVerificationRequest()) {
          verification.requestVerification(handle.getId());
          sink.confirmDeliveries();
          handle.run(shard -> shard.getVerification().recordReaderRequest());
        }
      }
    }
  }

  /** A table that is dropped and created again has a new handle under its old ID. */
  @SuppressWarnings("ReferenceEquality")
  private void adoptShards() {
    Map<ShardId, ShardHandle> shards = assignedShards;
    Map<ShardId, ShardHandle> previous = sink.getShards();
    if (shards == previous) {
      return;
    }
    Set<ShardId> removed =
        Set.copyOf(Sets.filter(previous.keySet(), id -> previous.get(id) != shards.get(id)));
    Map<ShardId, ShardHandle> added =
        Map.copyOf(Maps.filterKeys(shards, id -> previous.get(id) != shards.get(id)));
    recovery.restoreShards(added.keySet());
    recovery.releaseShards(removed);
    if (reader instanceof Suspendable suspendable) {
      // A reader may be unable to add a table while it does not read the log.
      suspendable.resumeShards(recovery.releaseShards(previous.keySet()));
    }
    sink.finishDeliveries();
    replaceSink(shards, sink.getLayout());
    if (!(reader instanceof ShardSelection selection)) {
      closeReader();
      return;
    }
    try {
      if (!removed.isEmpty()) {
        selection.removeShards(removed);
      }
      if (!added.isEmpty()) {
        selection.addShards(added.keySet(), collectResumePoints(added.values()));
      }
    } catch (IOException e) {
      LOGGER.warn("{} cannot change the shards of its reader: {}", name, e.getMessage());
      closeReader();
    }
  }

  /**
   * Changes the projections between two reads, so that the reader and the histories continue.
   * Converting a large shard takes a second, so reads go on between the shards.
   */
  private void adoptLayout() {
    ProjectionLayout present = settings.layout().get();
    Map<ShardId, ShardHandle> shards = sink.getShards();
    if (!present.equals(sink.getLayout())) {
      sink.finishDeliveries();
      replaceSink(shards, present);
      ShardHandle.collectResults(
              shards.values(),
              shard ->
                  ShardProjections.retireProjections(
                          shard, present.listIds(shard.getHandle().getId()))
                      ? Optional.empty()
                      : Optional.of(shard.getHandle()))
          .values()
          .forEach(shard -> convertShard(shard, present));
      unconvertedShards = shards.values().iterator();
    }
    long deadlineNanos = System.nanoTime() + MAX_WAIT.toNanos();
    while (unconvertedShards.hasNext() && System.nanoTime() - deadlineNanos < 0) {
      convertShard(unconvertedShards.next(), present);
    }
  }

  private static void convertShard(ShardHandle shard, ProjectionLayout layout) {
    ShardProjections.changeProjections(shard, layout.listIds(shard.getId()), layout.pool());
  }

  private void replaceSink(Map<ShardId, ShardHandle> shards, ProjectionLayout layout) {
    sink.awaitDeliveries();
    sink = createSink(shards, layout);
  }

  private EntryIngester createSink(Map<ShardId, ShardHandle> shards, ProjectionLayout layout) {
    return new EntryIngester(
        shards, layout, recovery, settings.threads(), () -> deliveryNanos = System.nanoTime());
  }

  private static Map<ShardId, ResumePoint> collectResumePoints(Collection<ShardHandle> shards) {
    return ShardHandle.collectResults(shards, ShardState::findResumePoint);
  }

  private void failShards(Problem problem, @Nullable Exception cause) {
    if (!problem.equals(lastFailure) && !thread.isClosed()) {
      LOGGER.warn("{} cannot read the source: {}", name, problem.detail(), cause);
    }
    lastFailure = problem;
    markUnavailable(problem);
  }

  /** A head that is still on its way would end the problem. */
  private void markUnavailable(Problem problem) {
    sink.awaitDeliveries();
    ShardHandle.runAll(sink.getShards().values(), shard -> shard.markUnavailable(problem));
  }

  /** Also drops a sink that has failed. */
  private void closeReader() {
    replaceSink(sink.getShards(), sink.getLayout());
    Optional.ofNullable(compactionLookup).ifPresent(CompactionLookup::close);
    compactionLookup = null;
    try (SourceReader _ = reader) {
      reader = null;
    } catch (IOException e) {
      LOGGER.warn("{} cannot close its reader", name, e);
    }
  }
}
